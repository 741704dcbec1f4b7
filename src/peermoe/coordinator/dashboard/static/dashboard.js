// Polls /v1/overview and renders it.

import { createCohortChart, createElement, createLineChart } from "./charts.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const MAX_TABLE_ROW_COUNT = 200;
const STATE_REASONS = {
  live: "",
  unresponsive: "Connected, but answers no probe: paused, overloaded or cut off.",
  disconnected: "No connection: the process is down or cannot reach the coordinator.",
  never_connected: "Enrolled, but has not started yet.",
  leaving: "Moving its replicas to other clinics before it leaves.",
};

let overview = null;
let renderedClinicStates = "";

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en");
const formatNumber = (value) => String(Number(value.toPrecision(3)));
const formatPercent = (fraction) => `${formatNumber(100 * fraction)}%`;
const formatState = (state) => state.replace("_", " ");
const formatOptional = (value, format) => (value === null || value === undefined ? "–" : format(value));

function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${formatNumber(byteCount / 1000 ** exponent)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

function formatSeconds(seconds) {
  if (seconds < 600) return `${formatNumber(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${formatNumber(seconds / 3600)} h`;
}

function createTile(label, value, detail, className = "") {
  return createElement(
    "div",
    { class: `card ${className}` },
    createElement("small", {}, label),
    createElement("strong", {}, value),
    createElement("small", {}, detail),
  );
}

function renderTiles({ status, rounds }) {
  const last = rounds.at(-1);
  const [savedCount, expectedCount] = [status.saved_contribution_count, status.expected_contribution_count];
  const progress = createElement("div");
  progress.style.width = `${expectedCount ? (100 * savedCount) / expectedCount : 0}%`;
  const roundTile = createTile(
    `Round · ${status.phase}`,
    formatCount(status.round),
    expectedCount ? `${formatCount(savedCount)} of ${formatCount(expectedCount)} saved` : "no saves expected",
  );
  roundTile.append(createElement("div", { class: "meter" }, progress));
  getElement("tiles").replaceChildren(
    roundTile,
    createTile(
      "Live clinics",
      formatCount(status.live_clinic_count),
      `of ${formatCount(status.clinic_count)}; ${formatCount(status.live_inbound_count)} inbound`,
    ),
    createTile(
      "Round time p99",
      formatOptional(last?.p99_s, formatSeconds),
      last ? `unfinished clinics: ${formatCount(last.unfinished_clinic_count)}` : "no round has closed",
    ),
    createTile(
      "Accuracy",
      formatOptional(rounds.findLast(({ accuracy }) => accuracy !== null)?.accuracy, formatPercent),
      `${formatOptional(last?.inclusion_rate, formatPercent)} of updates merged`,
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
      status.under_replicated_count ? "warning" : "good",
    ),
  );
}

function renderCharts({ rounds, experts }) {
  const renderChart = (id, format, scale, ...series) =>
    getElement(id).replaceChildren(...createLineChart(rounds, series, format, scale));
  renderChart(
    "time-chart", formatSeconds, "zero",
    { field: "p99_s", label: "p99", className: "primary" },
    { field: "p50_s", label: "median", className: "good" },
  );
  renderChart(
    "accuracy-chart", formatPercent, "fitted",
    { field: "accuracy", label: "mean over clinics", className: "primary" },
  );
  renderChart(
    "bytes-chart", formatBytes, "logarithmic",
    { field: "peer_bytes", label: "between peers", className: "primary" },
    { field: "server_bytes", label: "through the coordinator", className: "warning" },
  );
  const routed = experts.filter(({ expert }) => typeof expert === "number");
  const cohortCount = routed.reduce((sum, { cohort_sizes }) => sum + cohort_sizes.length, 0);
  getElement("cohort-count").textContent = `${cohortCount} cohorts on ${routed.length} experts; clinics in each`;
  getElement("experts").replaceChildren(createCohortChart(routed));
}

function renderClinics({ live_clinics, flagged_clinics }) {
  const clinics = [
    ...live_clinics.map((name) => [name, "live"]),
    ...flagged_clinics.filter(({ state }) => state !== "live").map(({ name, state }) => [name, state]),
  ].sort(([first], [second]) => (first < second ? -1 : 1));
  // Rebuilding unchanged cells would close their tooltips.
  const states = JSON.stringify(clinics);
  if (states === renderedClinicStates) return;
  renderedClinicStates = states;
  const grid = getElement("clinics");
  grid.style.setProperty("--cell-size", `${Math.min(32, Math.max(4, 300 / Math.sqrt(clinics.length)))}px`);
  grid.replaceChildren(
    ...clinics.map(([name, state]) => createElement("i", { class: state, title: `${name}: ${formatState(state)}` })),
  );
  getElement("clinic-legend").replaceChildren(
    ...Object.keys(STATE_REASONS).flatMap((state) => {
      const count = clinics.filter((clinic) => clinic[1] === state).length;
      return count ? createElement("span", { class: state }, `${formatCount(count)} ${formatState(state)}`) : [];
    }),
  );
}

function renderFlagged({ flagged_clinics }) {
  const filter = getElement("filter").value.toLowerCase();
  const matches = flagged_clinics
    .filter(({ name, state, last_problem }) =>
      `${name} ${formatState(state)} ${last_problem ?? ""}`.toLowerCase().includes(filter))
    .sort((first, second) => (second.absent_s ?? 0) - (first.absent_s ?? 0));
  const rows = matches.slice(0, MAX_TABLE_ROW_COUNT).map((clinic) => {
    const problem = clinic.last_problem ? `Round ${clinic.last_problem_round}: ${clinic.last_problem}` : "";
    const cells = [
      clinic.name,
      createElement("span", { class: `badge ${clinic.state}` }, formatState(clinic.state)),
      formatOptional(clinic.absent_s, formatSeconds),
      `${STATE_REASONS[clinic.state]} ${problem}`,
    ];
    return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
  });
  const hiddenCount = matches.length - rows.length;
  if (hiddenCount || !rows.length) {
    const text = hiddenCount ? `${formatCount(hiddenCount)} more; use the filter.` : "None.";
    rows.push(createElement("tr", {}, createElement("td", { colspan: 4, class: "muted" }, text)));
  }
  getElement("flagged").replaceChildren(...rows);
}

function renderNotices({ rounds, under_replicated, problem_counts }) {
  const lists = {
    "Fewer than two holders": under_replicated,
    "Deferred or clipped in the last round": rounds.at(-1)?.notices ?? [],
    "Refusals and failures since the start": Object.entries(problem_counts).map(
      ([code, count]) => `${code}: ${formatCount(count)}`),
  };
  getElement("notices").replaceChildren(
    ...Object.entries(lists).flatMap(([title, items]) => [
      createElement("h3", {}, title),
      createElement("ul", {}, ...(items.length ? items : ["None."]).map((item) => createElement("li", {}, item))),
    ]),
  );
}

function showConnection(label, className, message) {
  Object.assign(getElement("connection"), { textContent: label, className: `badge ${className}` });
  Object.assign(getElement("alert"), { textContent: message, hidden: !message });
  getElement("fleet").classList.toggle("stale", className !== "good");
}

// A browser never sends the fragment to a server. It is removed so that it stays out of copied links.
function takeFragmentToken() {
  const match = /^#token=(.+)/.exec(location.hash);
  if (!match) return;
  sessionStorage.setItem("token", match[1]);
  history.replaceState(null, "", location.pathname);
}

async function refreshPage() {
  takeFragmentToken();
  const token = sessionStorage.getItem("token");
  let response, content;
  try {
    response = await fetch("v1/overview", {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    content = await response.json();
  } catch (error) {
    return showConnection("offline", "bad", `The coordinator does not answer: ${error.message}`);
  }
  getElement("login").hidden = response.status !== 401;
  if (response.status === 401) {
    getElement("fleet").hidden = true;
    return showConnection("token required", "warning", token ? "The coordinator refused this token." : "");
  }
  if (!response.ok) return showConnection(formatState(content.error), "warning", content.message);
  overview = content;
  const { epoch, sequence, detail } = overview.status;
  getElement("position").textContent = `epoch ${epoch} · ledger sequence ${formatCount(sequence)}`;
  showConnection("connected", "good", detail);
  for (const render of [renderTiles, renderCharts, renderClinics, renderFlagged, renderNotices]) render(overview);
  getElement("fleet").hidden = false;
}

async function pollOverview() {
  try {
    if (!document.hidden) await refreshPage();
  } finally {
    setTimeout(pollOverview, POLL_INTERVAL_MS);
  }
}

getElement("filter").addEventListener("input", () => renderFlagged(overview));
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  refreshPage();
});
pollOverview();
