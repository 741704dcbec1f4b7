// Formats values for display.

export const formatCount = (count) => count.toLocaleString("en");
const formatNumber = (value) => String(Number(value.toPrecision(3)));
export const formatPercent = (fraction) => `${formatNumber(100 * fraction)}%`;
export const formatState = (state) => state.replaceAll("_", " ");
export const formatOptional = (value, format) => (value === null || value === undefined ? "–" : format(value));

export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${formatNumber(byteCount / 1000 ** exponent)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

export function formatSeconds(seconds) {
  if (seconds < 600) return `${formatNumber(seconds)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${formatNumber(seconds / 3600)} h` : `${Math.round(seconds / 86400)} days`;
}
