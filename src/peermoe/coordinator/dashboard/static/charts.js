// SVG charts.

import { createElement, fillElement } from "./elements.js";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const COHORT_CLASSES = ["primary", "good", "warning", "leaving", "bad"];

function createShape(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

// About four intervals of 1, 2 or 5 times a power of ten, which cover minimum to maximum.
function computeLinearTicks(minimum, maximum) {
  const span = maximum - minimum || maximum / 10 || 1;
  const magnitude = 10 ** Math.floor(Math.log10(span / 4));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= span / 4);
  const first = Math.floor(minimum / step);
  const count = Math.max(2, Math.ceil(maximum / step) - first + 1);
  return Array.from({ length: count }, (_, index) => (first + index) * step);
}

function computeLogarithmicTicks(minimum, maximum) {
  const first = Math.floor(Math.log10(minimum));
  const count = Math.max(2, Math.ceil(Math.log10(maximum)) - first + 1);
  return Array.from({ length: count }, (_, index) => 10 ** (first + index));
}

function createFrame(width, height, ticks, format, transform = (value) => value) {
  const [left, right, top, bottom] = [52, width - 10, 8, height - 20];
  const [lowest, highest] = [transform(ticks[0]), transform(ticks.at(-1))];
  const computeY = (value) => bottom - ((transform(value) - lowest) / (highest - lowest)) * (bottom - top);
  const svg = createShape("svg", { viewBox: `0 0 ${width} ${height}`, "aria-hidden": true });
  for (const tick of ticks) {
    const y = computeY(tick);
    svg.append(
      createShape("line", { x1: left, x2: right, y1: y, y2: y }),
      createShape("text", { x: left - 6, y: y + 4, "text-anchor": "end" }, format(tick)),
    );
  }
  const addLabel = (x, text) =>
    svg.append(createShape("text", { x, y: height - 4, "text-anchor": "middle" }, String(text)));
  return { svg, left, right, computeY, addLabel };
}

// `series` is a list of {field, label, className}. `scale` is "zero", "fitted" or "logarithmic".
export function createLineChart(width, rounds, series, format, scale) {
  const isPlotted = (value) => value !== null && (scale !== "logarithmic" || value > 0);
  const values = series.flatMap(({ field }) => rounds.map((round) => round[field])).filter(isPlotted);
  if (!values.length) return [createElement("p", { class: "muted" }, "No round has reported this yet.")];
  const [minimum, maximum] = [scale === "zero" ? 0 : Math.min(...values), Math.max(...values)];
  const { svg, left, right, computeY, addLabel } =
    scale === "logarithmic"
      ? createFrame(width, 160, computeLogarithmicTicks(minimum, maximum), format, Math.log10)
      : createFrame(width, 160, computeLinearTicks(minimum, maximum), format);
  const computeX = (index) => left + ((index + 0.5) / rounds.length) * (right - left);
  rounds.forEach(({ round }, index) => {
    if ((rounds.length - 1 - index) % Math.ceil(rounds.length / 8) === 0) addLabel(computeX(index), round);
  });
  for (const { field, label, className } of series) {
    const points = rounds
      .map((round, index) => ({ round: round.round, value: round[field], x: computeX(index) }))
      .filter(({ value }) => isPlotted(value));
    const coordinates = points.map(({ x, value }) => `${x},${computeY(value)}`).join(" ");
    svg.append(createShape("polyline", { class: className, points: coordinates }));
    for (const { round, value, x } of points) {
      const title = createShape("title", {}, `round ${round}, ${label}: ${format(value)}`);
      svg.append(createShape("circle", { class: className, cx: x, cy: computeY(value), r: 2.2 }, title));
    }
  }
  const legend = series.map(({ label, className }) => createElement("span", { class: className }, label));
  return [svg, createElement("small", { class: "legend" }, ...legend)];
}

// One bar per expert, with one segment per cohort.
export function createCohortChart(width, experts) {
  if (!experts.length) return createElement("p", { class: "muted" }, "Shown while the ledger can commit.");
  const totals = experts.map(({ cohort_sizes }) => cohort_sizes.reduce((sum, size) => sum + size, 0));
  const ticks = computeLinearTicks(0, Math.max(4, ...totals));
  const { svg, left, right, computeY, addLabel } = createFrame(width, 230, ticks, String);
  const slotWidth = (right - left) / experts.length;
  experts.forEach(({ expert, version, cohort_sizes, unmerged_count }, index) => {
    const x = left + index * slotWidth;
    const description =
      `expert ${expert}, version ${version}: cohorts of ${cohort_sizes.join(", ")} clinics, ` +
      `${unmerged_count} unmerged contributions`;
    const bar = createShape("g", {}, createShape("title", {}, description));
    let stackedCount = 0;
    cohort_sizes.forEach((size, rank) => {
      const y = computeY(stackedCount + size);
      const height = computeY(stackedCount) - y;
      const className = COHORT_CLASSES[rank % COHORT_CLASSES.length];
      bar.append(createShape("rect", { class: className, x, y, width: 0.78 * slotWidth, height, rx: 1 }));
      stackedCount += size;
    });
    svg.append(bar);
    if (index % Math.ceil(experts.length / 8) === 0) addLabel(x + 0.39 * slotWidth, expert);
  });
  return svg;
}
