// Shares out an answer's lines among charts, and gives each chart its scale.

import { Figure } from "./chart.js";
import { find, keepingFocus } from "./dom.js";
import { Order } from "./order.js";
import { scaleOf } from "./scale.js";

/** @import { Line, Plot } from "./types.js" */

/** A chart has no more lines than the style sheet has hues. */
const mostLines = 12;
const firstCharts = 6;

const grid = find("#charts", HTMLElement);
const order = new Order();
/** @type {Map<string, Figure>} */
let figures = new Map();

/**
 * Has the first of a plot's lines drawn. Returns how many, whether they still rank first, and the function that shows them.
 * @param {Plot | undefined} plot
 * @param {import("./address.js").View} view
 * @param {string} question
 * @param {AbortSignal} signal
 */
export async function prepareCharts(plot, view, question, signal) {
  const together = view.charts === "together";
  const all = order.arrange(plot?.lines ?? [], question);
  const lines = all.slice(0, Number(view.groups) || (together ? mostLines : firstCharts));
  const leastRank = lines.reduce((least, { rank }) => Math.min(least, rank), Infinity);
  const areLeastComplete = all.slice(lines.length).every(({ rank }) => rank <= leastRank);
  const each = together ? mostLines : 1;
  const charts = Array.from({ length: Math.ceil(lines.length / each) }, (_, i) => {
    const own = lines.slice(i * each, (i + 1) * each);
    const key = together ? String(i) : own[0].key;
    return { own, key, figure: figures.get(key) ?? new Figure() };
  });
  figures = new Map(charts.map(({ key, figure }) => [key, figure]));
  // Figures need their place before they are drawn. One that keeps it also keeps a drag under way.
  grid.classList.toggle("together", together);
  if (grid.children.length !== charts.length || charts.some(({ figure }, i) => grid.children[i] !== figure.element)) {
    keepingFocus(grid, () => grid.replaceChildren(...charts.map(({ figure }) => figure.element)));
  }

  // Metrics have different units, so they share a scale only when they share a chart.
  const scaleKey = (/** @type {Line} */ line) => (together ? "" : view.charts === "own" ? line.key : line.metric);
  const scales = new Map(
    [...new Set(lines.map(scaleKey))].map((key) => [
      key,
      scaleOf(lines.filter((line) => scaleKey(line) === key).map((line) => line.drawn)),
    ]),
  );
  const drawn = await Promise.all(
    charts.map(({ own, figure }) => plot && figure.prepare(plot, own, scales.get(scaleKey(own[0])) ?? [0, 0], signal)),
  );
  return { shown: lines.length, areLeastComplete, show: () => drawn.forEach((show) => show?.()) };
}
