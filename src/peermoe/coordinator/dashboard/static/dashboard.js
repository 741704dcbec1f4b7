// Polls /v1/overview and renders it.

import { createCohortChart, createLineChart } from "./charts.js";
import { moveGridFocus, raiseRowLimit, renderClinics, renderDetails, renderFlagged } from "./clinics.js";
import { createElement, formatMessage, getElement, updateChildren } from "./elements.js";
import { probeStandbys, setFailoverMode } from "./failover.js";
import { formatBytes, formatCount, formatOptional, formatPercent, formatSeconds, formatState } from "./formats.js";
import { renderReleases } from "./releases.js";
import { getToken, setToken, signOut } from "./session.js";

const POLL_INTERVAL_MS = 1000;
const STALE_AFTER_MS = 2800;
const REQUEST_TIMEOUT_MS = 10000;
const REFUSALS = { 401: "This token is unknown or revoked.", 403: "This token lacks the scope monitor." };

let overview = null;
let selectedName = null;
let staleTimer = null;
let renderedCharts = "";

function createTile(label, value, detail, className = "") {
  return createElement(
    "div",
    { class: `card ${className}` },
    createElement("small", {}, label),
    createElement("strong", {}, value),
    createElement("small", {}, ...formatMessage(detail)),
  );
}

function renderTiles({ status, rounds, has_quorum, is_accuracy_outdated }) {
  const last = rounds.at(-1);
  const [savedCount, expectedCount] = [status.saved_contribution_count, status.expected_contribution_count];
  const roundTile = createTile(
    `Round · ${status.phase}`,
    formatCount(status.round),
    expectedCount ? `${formatCount(savedCount)} of ${formatCount(expectedCount)} saved`
      : has_quorum ? status.detail || "no saves expected" : "the ledger cannot commit",
  );
  roundTile.append(createElement("progress", { value: savedCount, max: expectedCount || 1, "aria-hidden": true }));
  const tiles = [
    roundTile,
    createTile(
      "Live clinics",
      formatCount(status.live_clinic_count),
      `of ${formatCount(status.clinic_count)}; ${formatCount(status.live_inbound_count)} inbound`,
    ),
    createTile(
      "Round time p99",
      formatOptional(last?.p99_s, formatSeconds),
      last ? `${formatCount(last.unfinished_clinic_count)} unfinished; ${formatOptional(last.inclusion_rate, formatPercent)} of updates merged`
        : "no round has closed",
    ),
    createTile(
      is_accuracy_outdated ? "Accuracy · outdated" : "Accuracy · latest model",
      formatOptional(last?.accuracy, formatPercent),
      is_accuracy_outdated ? `measured in round ${last.round}, before the rollback or model change`
        : last ? `mean of ${formatCount(last.accuracy_clinic_count)} clinics; ${formatCount(last.measured_clinic_count)} measured this round` : "",
      is_accuracy_outdated ? "outdated" : "",
    ),
    createTile(
      "Server share",
      formatOptional(last, ({ server_bytes }) => formatPercent(server_bytes / status.full_model_exchange_bytes)),
      "of full-model exchange",
    ),
    createTile(
      "Under-replicated",
      formatCount(status.under_replicated_count),
      `${status.connected_witnesses.length} of ${status.witness_count} witnesses connected`,
      status.under_replicated_count || status.connected_witnesses.length < status.witness_count ? "warning" : "good",
    ),
  ];
  if (!has_quorum) for (const tile of tiles) tile.append(createElement("div", { class: "badge bad" }, "unconfirmed"));
  updateChildren(getElement("tiles"), ...tiles);
}

function renderCharts({ rounds, experts }) {
  const renderChart = (id, format, scale, ...series) =>
    getElement(id).replaceChildren(...createLineChart(getElement(id).clientWidth, rounds, series, format, scale));
  renderChart(
    "time-chart", formatSeconds, "zero",
    { field: "p99_s", label: "p99", className: "primary" },
    { field: "p50_s", label: "median", className: "good" },
  );
  renderChart(
    "accuracy-chart", formatPercent, "fitted",
    { field: "accuracy", label: "mean of each clinic's latest", className: "primary" },
  );
  renderChart(
    "bytes-chart", formatBytes, "logarithmic",
    { field: "peer_bytes", label: "between peers", className: "primary" },
    { field: "server_bytes", label: "through the coordinator", className: "warning" },
  );
  const routed = experts.filter(({ expert }) => typeof expert === "number");
  const cohortCount = routed.reduce((sum, { cohort_sizes }) => sum + cohort_sizes.length, 0);
  getElement("cohort-count").textContent = `${cohortCount} cohorts on ${routed.length} experts; clinics in each`;
  getElement("experts").replaceChildren(createCohortChart(getElement("experts").clientWidth, routed));
}

// The charts' values, for a keyboard or a screen reader.
function renderTables({ rounds, experts }) {
  const renderRows = (id, rows) => getElement(id).replaceChildren(
    ...rows.map((cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, String(cell))))));
  renderRows("round-rows", rounds.toReversed().map((item) => [
    item.round,
    `${formatOptional(item.p50_s, formatSeconds)}, ${formatOptional(item.p99_s, formatSeconds)}`,
    `${formatOptional(item.accuracy, formatPercent)} (${item.measured_clinic_count})`,
    `${formatBytes(item.peer_bytes)}, ${formatBytes(item.server_bytes)}`,
  ]));
  renderRows("expert-rows", experts.map((item) => [item.expert, item.version, item.cohort_sizes.join(", "), item.unmerged_count]));
}

function renderNotices({ rounds, under_replicated, problem_counts }) {
  const lists = {
    "Fewer than two holders": under_replicated,
    "Deferred or clipped in the last round": rounds.at(-1)?.notices ?? [],
    "Refusals and failures so far": Object.entries(problem_counts).map(
      ([code, count]) => `${code}: ${formatCount(count)}`),
  };
  updateChildren(
    getElement("notices"),
    ...Object.entries(lists).flatMap(([title, items]) => [
      createElement("h3", {}, title),
      createElement("ul", {}, ...(items.length ? items : ["None."]).map((item) => createElement("li", {}, item))),
    ]),
  );
}

function renderEvents({ events }) {
  const items = events.toReversed().map(({ round, description, time }) =>
    `Round ${round}${time ? `, ${new Date(1000 * time).toLocaleString()}` : ""}: ${description}`);
  updateChildren(getElement("events"), ...(items.length ? items : ["None."]).map((item) => createElement("li", {}, item)));
}

function renderBanners({ status, warnings, has_quorum, has_taken_over }) {
  const notes = [
    !has_quorum && "These figures are unconfirmed: a majority of the witnesses does not answer, and another coordinator may have taken over.",
    status.is_paused && "Training is paused. Continue it with `peermoe resume`.",
  ];
  const isTakeoverShown = has_taken_over && has_quorum && sessionStorage.getItem("dismissedEpoch") !== String(status.epoch);
  const takeover = createElement(
    "p", { class: "primary" }, "This coordinator was a standby, and has taken over. ", createElement("button", {}, "Dismiss"));
  updateChildren(
    getElement("banners"),
    ...warnings.map((text) => createElement("p", { class: "warning" }, ...formatMessage(text))),
    ...notes.filter(Boolean).map((text) => createElement("p", { class: "primary" }, ...formatMessage(text))),
    ...(isTakeoverShown ? [takeover] : []),
  );
}

// The dialog is modal, so it covers the page's own alert.
function showDetailsProblem(message) {
  Object.assign(getElement("details-problem"), { textContent: message, hidden: !message });
  getElement("details-facts").hidden = Boolean(message);
}

function showOutage(label, message) {
  showConnection(label, "bad", message);
  setFailoverMode("unavailable");
}

function showConnection(label, className, message, isStale = className !== "good") {
  Object.assign(getElement("connection"), { textContent: label, className: `badge ${className}` });
  // A screen reader announces every assignment.
  if (getElement("alert").textContent !== message.replaceAll("`", "")) getElement("alert").replaceChildren(...formatMessage(message));
  Object.assign(getElement("alert"), { className, hidden: !message });
  getElement("fleet").classList.toggle("stale", isStale);
  getElement("banners").hidden = isStale;
  if (isStale) showDetailsProblem(message || "This page is out of date.");
}

async function fetchJson(path) {
  const token = getToken();
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  return [response, await response.json()];
}

async function refreshDetails() {
  const name = selectedName;
  const [response, content] = await fetchJson(`v1/clinics/${encodeURIComponent(name)}`);
  if (name !== selectedName) return;
  showDetailsProblem(response.ok ? "" : content.message ?? `HTTP ${response.status}`);
  if (response.ok) renderDetails(content);
}

function selectClinic(name) {
  selectedName = name;
  getElement("details-name").textContent = name;
  getElement("details-facts").replaceChildren();
  getElement("details").showModal();
  refreshDetails().catch(() => {});
}

// A frozen coordinator fails no request, so only the age of its last answer shows it.
function restartStaleTimer() {
  clearTimeout(staleTimer);
  const message = `The coordinator has not answered since ${new Date().toLocaleTimeString()}. This page is out of date.`;
  staleTimer = setTimeout(() => showOutage("stale", message), STALE_AFTER_MS);
}

async function refreshPage() {
  const token = getToken();
  // Signing out needs no answer from the coordinator.
  getElement("sign-out").hidden = !token || !getElement("login").hidden;
  let response, content;
  try {
    [response, content] = await fetchJson("v1/overview");
  } catch {
    // A proxy's error page ends here too, because it is not JSON.
    clearTimeout(staleTimer);
    return showOutage("offline", "The coordinator does not answer. This page is out of date.");
  }
  restartStaleTimer();
  const isRefused = response.status in REFUSALS;
  getElement("login").hidden = !isRefused;
  getElement("sign-out").hidden = isRefused || !token;
  if (isRefused) {
    getElement("details").close();
    getElement("fleet").hidden = true;
    getElement("position").textContent = "";
    setFailoverMode("active");
    return showConnection("token required", "warning", token ? REFUSALS[response.status] : "");
  }
  const mode = content.has_quorum ? "active" : content.error === "standby" ? "standby" : "unavailable";
  setFailoverMode(mode, content.other_coordinators);
  if (mode === "standby") return showConnection("standby", "warning", "This coordinator is a standby. Another one is active.");
  if (!response.ok) return showConnection(formatState(content.error ?? "offline"), "warning", content.message ?? `HTTP ${response.status}`);
  // The answer has no experts while their versions wait for a commit.
  overview = { ...content, experts: content.experts.length ? content.experts : (overview?.experts ?? []) };
  const { epoch, sequence } = overview.status;
  getElement("position").textContent = `epoch ${epoch} · ledger sequence ${formatCount(sequence)}${overview.has_quorum ? "" : " · unconfirmed"}`;
  if (overview.alarm) showConnection(overview.has_training_stopped ? "training stopped" : "action required", "bad", overview.alarm, false);
  else if (overview.warnings.length) showConnection("degraded", "warning", "", false);
  else showConnection("connected", "good", "");
  getElement("fleet").hidden = false;
  for (const render of [renderBanners, renderTiles, renderEvents, renderClinics, renderFlagged, renderReleases, renderNotices]) render(overview);
  const charts = JSON.stringify([overview.rounds, overview.experts, innerWidth]);
  if (charts !== renderedCharts) for (const render of [renderCharts, renderTables]) render(overview);
  renderedCharts = charts;
  if (selectedName) refreshDetails().catch(() => {});
}

async function pollOverview() {
  try {
    if (document.hidden) restartStaleTimer();
    else await refreshPage();
  } finally {
    setTimeout(pollOverview, POLL_INTERVAL_MS);
  }
}

getElement("filter").addEventListener("input", () => renderFlagged(overview));
getElement("more").addEventListener("click", () => {
  const rows = getElement("flagged").children;
  const firstAddedIndex = rows.length;
  raiseRowLimit();
  renderFlagged(overview);
  rows[firstAddedIndex].querySelector("button").focus();
});
for (const id of ["clinics", "flagged", "release-rows"]) {
  getElement(id).addEventListener("click", ({ target }) => target.value && selectClinic(target.value));
}
getElement("clinics").addEventListener("keydown", moveGridFocus);
getElement("details").addEventListener("close", () => (selectedName = null));
getElement("find").addEventListener("submit", (event) => {
  event.preventDefault();
  const text = getElement("find-name").value.trim().toLowerCase();
  const names = [...getElement("clinics").children].map(({ value }) => value);
  const name = names.find((other) => other.toLowerCase() === text) ?? names.find((other) => other.toLowerCase().includes(text));
  getElement("find-result").textContent = name ? "" : "No clinic has this name.";
  if (name) selectClinic(name);
});
getElement("banners").addEventListener("click", ({ target }) => {
  if (target.tagName !== "BUTTON") return;
  sessionStorage.setItem("dismissedEpoch", overview.status.epoch);
  renderBanners(overview);
});
getElement("sign-out").addEventListener("click", signOut);
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(getElement("token").value.trim());
  event.target.reset();
  refreshPage();
});
pollOverview();
setInterval(probeStandbys, POLL_INTERVAL_MS);
