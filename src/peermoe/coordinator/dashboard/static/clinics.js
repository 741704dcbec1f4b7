// The clinic grid, the table of clinics that need attention, and one clinic's details.

import { createElement, formatMessage, getElement, updateChildren } from "./elements.js";
import { formatCount, formatOptional, formatPercent, formatSeconds, formatState } from "./formats.js";
import { createComparison, createComparisonRound, describeRelease } from "./releases.js";

const INITIAL_ROW_LIMIT = 8;
const DOCTOR = "Run `peermoe doctor` at the clinic";
// state -> its cause, and what to do
const STATE_ADVICE = {
  live: ["", ""],
  bad_export: ["", ""],
  approval_lost: [
    "Its approved model was lost with the disk, so it refuses predictions.",
    "Restore its directory `releases`, or approve a new fit with `peermoe promote RELEASE --clinic CLINIC`.",
  ],
  unresponsive: [
    "Connected, but answers no probe: paused, overloaded or cut off.",
    "Nothing, if it is brief: rounds do not wait for it. Otherwise check the machine's load and network.",
  ],
  disconnected: [
    "No connection: the process is down or cannot reach the coordinator.",
    `Start \`peermoe clinic run\`. If it is running: ${DOCTOR}. If the machine is lost: \`peermoe invite --replace\`.`,
  ],
  never_connected: ["Enrolled, but has not started yet.", "Start `peermoe clinic run` at the clinic."],
  leaving: ["Moving its replicas to other clinics before it leaves.", "Wait."],
};
const EXPORT_ADVICE = {
  missing: ["Its export is missing.", "Put a training export into its data directory, or correct `data_directory`."],
  empty: ["Its export is empty: it has no labelled note.", "Check the job that writes the export."],
  unreadable: ["An export is unreadable.", `${DOCTOR}; it names the file and the row.`],
  invalid_rows: ["An export has invalid rows, which are skipped, or ambiguous dates.", `${DOCTOR}; it names them.`],
};

let rowLimit = INITIAL_ROW_LIMIT;

const isApprovalLost = ({ last_problem }) => Boolean(last_problem?.startsWith("approval_lost"));

function getDisplayState(clinic) {
  if (clinic.state !== "live") return clinic.state;
  if (isApprovalLost(clinic)) return "approval_lost";
  return clinic.export_problem || clinic.incompatible_columns.length ? "bad_export" : "live";
}

const createBadge = (state) => createElement("span", { class: `badge ${state}` }, formatState(state));

function listAdvice(clinic) {
  const problem = isApprovalLost(clinic)
    ? STATE_ADVICE.approval_lost.map((text) => text.replace("RELEASE --clinic CLINIC", () => `${clinic.promoted_release} --clinic ${clinic.name}`))
    : clinic.last_problem && [`Round ${clinic.last_problem_round}: ${clinic.last_problem}`, "See the clinic's log."];
  const mismatch = clinic.version_mismatch && [`It is refused: ${clinic.version_mismatch}.`, "Upgrade the older of the two nodes."];
  const columns = clinic.incompatible_columns.length && [
    `Incompatible with the network's scale, and not used: column ${clinic.incompatible_columns.join(", ")}.`,
    "Declare their unit in `columns` under [notes], or convert the values.",
  ];
  const pairs = [mismatch || STATE_ADVICE[clinic.state], EXPORT_ADVICE[clinic.export_problem], columns, problem].filter(Boolean);
  return [0, 1].map((index) => pairs.map((pair) => pair[index]).join(" ").trim());
}

// The grid is one tab stop, and the arrow keys move within it.
export function moveGridFocus(event) {
  const cells = [...getElement("clinics").children];
  const columnCount = cells.filter((cell) => cell.offsetTop === cells[0].offsetTop).length;
  const offset = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount }[event.key];
  const target = cells[cells.indexOf(event.target) + offset];
  if (!target) return;
  event.preventDefault();
  [event.target.tabIndex, target.tabIndex] = [-1, 0];
  target.focus();
}

export function renderClinics({ live_clinics, flagged_clinics }) {
  const states = new Map(live_clinics.map((name) => [name, "live"]));
  for (const clinic of flagged_clinics) states.set(clinic.name, getDisplayState(clinic));
  const names = [...states.keys()].sort();
  const grid = getElement("clinics");
  // Cells are reused, which keeps their focus and their tooltips.
  if (names.length !== grid.children.length || names.some((name, index) => grid.children[index].value !== name)) {
    grid.style.setProperty("--cell-size", `${Math.min(32, Math.max(9, 300 / Math.sqrt(names.length)))}px`);
    grid.replaceChildren(...names.map((value, index) => createElement("button", { value, tabindex: index ? -1 : 0 })));
    getElement("clinic-names").replaceChildren(...names.map((value) => createElement("option", { value })));
  }
  for (const cell of grid.children) {
    const state = states.get(cell.value);
    if (cell.className !== state) Object.assign(cell, { className: state, title: `${cell.value}: ${formatState(state)}` });
  }
  updateChildren(
    getElement("clinic-legend"),
    ...Object.keys(STATE_ADVICE).flatMap((state) => {
      const count = [...states.values()].filter((other) => other === state).length;
      return count ? createElement("span", { class: state }, `${formatCount(count)} ${formatState(state)}`) : [];
    }),
  );
}

export const raiseRowLimit = () => (rowLimit *= 4);

export function renderFlagged({ flagged_clinics }) {
  const filter = getElement("filter").value.toLowerCase();
  // A row stays once it is shown, because it may hold the focus or the selection.
  const shownNames = new Set([...getElement("flagged").children].map((row) => row.dataset.key));
  const matches = flagged_clinics
    .filter((clinic) => [clinic.name, formatState(getDisplayState(clinic)), ...listAdvice(clinic)].join(" ").toLowerCase().includes(filter))
    // By name, so that a change of state moves no row.
    .sort((first, second) => first.name.localeCompare(second.name));
  const rows = matches.filter(({ name }, index) => index < rowLimit || shownNames.has(name)).map((clinic) => {
    const cells = [
      createElement("button", { value: clinic.name, class: "link" }, clinic.name),
      createBadge(getDisplayState(clinic)),
      formatOptional(clinic.absent_s, formatSeconds),
      ...listAdvice(clinic).map((text) => createElement("span", {}, ...formatMessage(text))),
    ];
    return createElement("tr", { "data-key": clinic.name }, ...cells.map((cell) => createElement("td", {}, cell)));
  });
  const hiddenCount = matches.length - rows.length;
  getElement("flagged-count").textContent = flagged_clinics.length ? `${rows.length} of ${formatCount(flagged_clinics.length)} shown` : "";
  Object.assign(getElement("more"), { hidden: !hiddenCount, textContent: `Show more (${formatCount(hiddenCount)} hidden)` });
  if (!rows.length) rows.push(createElement("tr", {}, createElement("td", { colspan: 5, class: "muted" }, "None.")));
  updateChildren(getElement("flagged"), ...rows);
}

export function renderDetails(details) {
  const { clinic, cohorts } = details;
  const [cause, action] = listAdvice(clinic);
  const describeCohort = ({ expert, lineage, user_count }) =>
    `expert ${expert}${lineage === expert ? "" : `, lineage ${lineage}`} (${formatCount(user_count)})`;
  const facts = {
    State: createBadge(getDisplayState(clinic)),
    ...(cause && { Cause: createElement("span", {}, ...formatMessage(cause)), "What to do": createElement("span", {}, ...formatMessage(action)) }),
    ...(details.release.promoted_release && {
      Release: describeRelease(details.release),
      "Accuracy, approved → newest": createComparison(details.release.accuracy),
      "Under-triage, approved → newest": createComparison(details.release.under_triage),
      Comparison: createComparisonRound(details.release),
    }),
    Accuracy: formatOptional(details.accuracy, (value) =>
      `${formatPercent(value)} in round ${details.accuracy_round}${details.is_accuracy_outdated ? "; outdated by the rollback or model change" : ""}`),
    Contributions: formatOptional(details.contribution_round, (round) =>
      `${details.included_count} of ${details.contribution_count} merged in round ${round}; ${formatCount(details.total_included_count)} in all`),
    Notes: formatOptional(details.note_count, formatCount),
    "Export age": formatOptional(details.export_age_s, formatSeconds),
    Software: details.software_version ?? "–",
    Link: formatOptional(clinic.uplink_mbps, (uplink) =>
      `${uplink} up, ${clinic.downlink_mbps} down Mbps; ${clinic.inbound ? "inbound" : "outbound-only"}`),
    ...(details.witness && { Hosts: details.witness }),
    "Cohorts (clinics)": cohorts.map(describeCohort).join("; ") || "–",
  };
  getElement("details-name").textContent = clinic.name;
  updateChildren(
    getElement("details-facts"),
    ...Object.entries(facts).flatMap(([term, value]) => [createElement("dt", {}, term), createElement("dd", {}, value)]),
  );
}
