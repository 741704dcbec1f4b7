// Links to the other coordinators' dashboards, for when this coordinator is a standby or does not answer.

import { createElement, getElement, updateChildren } from "./elements.js";
import { getToken, moveSession } from "./session.js";

// The last known links, which outlive this coordinator.
let links = [];
// False if `links` has the coordinator that this one followed as a standby.
let areStandbys = true;
let mode = "active";
const readyUrls = new Set();

// It is loaded now, because this coordinator will not answer when it is needed.
const prober = new Worker("probe.js");
prober.onmessage = ({ data: { url, isReady } }) => {
  if (isReady && mode === "unavailable") readyUrls.add(url);
  else readyUrls.delete(url);
  renderLinks();
};

const isActive = (url) => mode === "standby" || readyUrls.has(url);

function createParagraph({ url, host_name }) {
  const introduction = !isActive(url) ? "If this coordinator has failed, its standby takes over: "
    : areStandbys ? "A standby has taken over: " : "The active coordinator's dashboard: ";
  const hint = host_name ? ` on ${host_name}; from another machine, forward its port ${new URL(url).port}.` : "";
  return createElement("p", {}, introduction, createElement("a", { href: url }, url), hint);
}

function renderLinks() {
  const shown = mode === "active" ? [] : links.filter(({ url }) => areStandbys || isActive(url));
  updateChildren(getElement("failover"), ...shown.map(createParagraph));
}

// `newMode` is "active", "standby" or "unavailable".
export function setFailoverMode(newMode, newLinks) {
  mode = newMode;
  if (newLinks && (newLinks.length || mode === "standby")) [links, areStandbys] = [newLinks, mode !== "standby"];
  if (mode !== "unavailable") readyUrls.clear();
  renderLinks();
}

export function probeStandbys() {
  if (mode === "unavailable") for (const { url } of links) prober.postMessage(url);
}

// The token is added only on a click, so that it stays out of copied links.
getElement("failover").addEventListener("click", (event) => {
  const url = event.target.getAttribute("href");
  if (!url || !getToken() || !isActive(url) || event.ctrlKey || event.metaKey) return;
  event.preventDefault();
  moveSession(url);
});
