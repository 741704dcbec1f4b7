// A worker that asks another coordinator whether it is ready. Unlike the page, it may connect to any address,
// because the coordinators can change after the page has loaded. It never has the token.

const PROBE_TIMEOUT_MS = 2000;

onmessage = async ({ data: url }) => {
  // Only a ready coordinator lets another origin read its answer.
  const response = await fetch(`${url}readyz`, { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) }).catch(() => null);
  postMessage({ url, isReady: Boolean(response?.ok) });
};
