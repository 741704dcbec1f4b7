// Links to the other coordinators' dashboards, for when this coordinator is a standby or does not answer.

import { createElement, getElement, updateChildren } from "./elements.js";

const PROBE_TIMEOUT_MS = 2000;

// The last known links, which outlive this coordinator.
let links = [];
let mode = "active";
const readyUrls = new Set();

async function probeReadiness({ url }) {
  try {
    const response = await fetch(`${url}readyz`, { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) });
    if (response.ok) return readyUrls.add(url);
  } catch {
    // Only a ready coordinator lets another origin read its answer.
  }
  readyUrls.delete(url);
}

const isActive = (url) => mode === "standby" || readyUrls.has(url);

function createParagraph({ url, host_name }) {
  const introduction = !isActive(url) ? "If this coordinator has failed, its standby takes over: "
    : mode === "standby" ? "The active coordinator's dashboard: " : "A standby has taken over: ";
  const hint = host_name ? ` on ${host_name}; from another machine, forward its port ${new URL(url).port}.` : "";
  return createElement("p", {}, introduction, createElement("a", { href: url }, url), hint);
}

const renderLinks = () => updateChildren(getElement("failover"), ...(mode === "active" ? [] : links.map(createParagraph)));

// `newMode` is "active", "standby" or "unavailable".
export function setFailoverMode(newMode, newLinks) {
  mode = newMode;
  if (newLinks && (newLinks.length || mode === "standby")) links = newLinks;
  if (mode !== "unavailable") readyUrls.clear();
  renderLinks();
}

export async function probeStandbys() {
  if (mode === "unavailable") await Promise.all(links.map(probeReadiness));
  renderLinks();
}

// The token is added only on a click, so that it stays out of copied links.
getElement("failover").addEventListener("click", (event) => {
  const [url, token] = [event.target.getAttribute("href"), sessionStorage.getItem("token")];
  if (!url || !token || !isActive(url) || event.ctrlKey || event.metaKey) return;
  event.preventDefault();
  location.assign(`${url}#token=${token}`);
});
