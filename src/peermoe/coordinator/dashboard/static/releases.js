// Which release each clinic serves, and how the newest model compares with it.

import { createElement, getElement, updateChildren } from "./elements.js";
import { formatCount, formatOptional, formatPercent } from "./formats.js";

export function describeRelease({ served_release, promoted_release }) {
  if (served_release === promoted_release) return served_release ?? "none";
  return `${served_release ?? "none"}; not yet ${promoted_release}`;
}

// `pair` has a rate of the approved and of the newest model.
export function createComparison(pair) {
  if (!pair) return createElement("span", {}, "–");
  const rates = [pair.approved, pair.latest].map((rate) => formatOptional(rate, formatPercent)).join(" → ");
  return createElement("span", {}, rates, ...(pair.is_worse ? [" ", createElement("span", { class: "badge bad" }, "worse")] : []));
}

export function createComparisonRound({ comparison_round, is_outdated }) {
  if (comparison_round === null) return createElement("span", { class: "muted" }, "not compared yet");
  const badge = is_outdated ? [" ", createElement("span", { class: "badge warning" }, "outdated")] : [];
  return createElement("span", {}, `round ${comparison_round}`, ...badge);
}

export function renderReleases({ releases }) {
  getElement("releases").hidden = !releases.clinics.length;
  const counts = Object.entries(releases.serving_counts).map(([name, count]) => `${formatCount(count)} on ${name}`);
  if (releases.pending_count) counts.push(`${formatCount(releases.pending_count)} not on their promoted release`);
  if (releases.compared_count) {
    counts.push(`the newest model is worse at ${formatCount(releases.worse_count)} of ${formatCount(releases.compared_count)} compared`);
  }
  if (releases.outdated_count) counts.push(`${formatCount(releases.outdated_count)} with an outdated comparison`);
  if (releases.uncompared_count) counts.push(`${formatCount(releases.uncompared_count)} not compared yet`);
  getElement("release-counts").textContent = counts.join("; ");
  const rows = releases.clinics.map((clinic) => {
    const cells = [
      createElement("button", { value: clinic.name, class: "link" }, clinic.name),
      describeRelease(clinic),
      createComparison(clinic.accuracy),
      createComparison(clinic.under_triage),
      createComparisonRound(clinic),
    ];
    return createElement("tr", { "data-key": clinic.name }, ...cells.map((cell) => createElement("td", {}, cell)));
  });
  updateChildren(getElement("release-rows"), ...rows);
}
