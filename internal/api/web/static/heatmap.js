// Completeness by site and hour. A click on a cell or a site opens its sources.

import { currentView, go } from "./address.js";
import * as api from "./api.js";
import { find, h, hideTip, link, showTip, span } from "./dom.js";
import * as format from "./format.js";
import { Order } from "./order.js";
import { Panel } from "./panel.js";
import { bucket, day, floor, hour, parseTime, roundStep } from "./time.js";

/** @import { Answer, Series } from "./types.js" */

/** Ranges of more hours than this get longer columns. */
const mostColumns = 200;
/** Browsers refuse a canvas much taller than this many pixels. */
const tallestCanvas = 16_000;

const title = find("#heat-title", HTMLElement);
const times = find("#heat-times", HTMLElement);
const sites = find("#heat-sites", HTMLElement);
const canvas = find("#heat canvas", HTMLCanvasElement);
const order = new Order();

/** @type {{answer: Answer, rows: Series[]} | undefined} */
let shown;

/** @param {import("./address.js").View} view */
const subjectOf = (view) => JSON.stringify([view.metric, view.match, view.from, view.to]);

/** @param {AbortSignal} signal */
async function load(signal) {
  const view = currentView();
  const now = floor(api.now(), 1000);
  const to = parseTime(view.to, now);
  // The last day is always kept, so a live map may reach back that far.
  const from = Math.min(parseTime(view.from, now), view.to === "now" ? now - day + hour : Infinity);
  const step = roundStep(Math.max(hour, (to - from) / mostColumns));
  await api.checkLabels(view.match, "", signal);
  const answer = await api.query({
    metric: view.metric, match: view.match, by: "site", over: "count", from: floor(from, hour), to, step,
    detail: "summary", partial: view.partial && "true",
  }, signal);

  shown = { answer, rows: order.arrange(answer.series, subjectOf(view)) };
  const left = answer.unavailable?.length;
  title.textContent = `Completeness by site and ${step === "1h" ? "hour" : step}` +
    (left ? ` (${format.counted(left, "site")} unavailable)` : "");
  const names = shown.rows.map((s) => s.labels.site);
  if (sites.children.length !== names.length || names.some((site, i) => sites.children[i].textContent !== site)) {
    sites.replaceChildren(...names.map((site) => link(site, () => shown && open(site, shown.answer.from, shown.answer.to))));
  }
  paintHeatMap();
}

/**
 * @param {string} site
 * @param {number} since
 * @param {number} until
 */
function open(site, since, until) {
  const growing = until === shown?.answer.to && currentView().to === "now";
  go({ site, since: format.iso(since), until: growing ? "now" : format.iso(until), machine: "" });
}

/**
 * Takes a colour from the legend, so that the two agree in both themes.
 * @param {string} selector
 */
const colour = (selector) => getComputedStyle(find(`#completeness ${selector}`, HTMLElement)).color;

/** Draws the last answer, and marks the part that is open. */
export function paintHeatMap() {
  const context = canvas.getContext("2d");
  if (!shown || !context) return;
  const { answer, rows } = shown;
  const columns = rows[0]?.stored.length ?? 0;
  const rowHeight = Math.max(16, Math.min(Math.floor(384 / rows.length), 32)); // a few sites fill the panel
  const height = rows.length * rowHeight;
  sites.style.setProperty("--row", `${rowHeight}px`);
  canvas.style.height = `${height}px`;
  canvas.width = Math.round(canvas.clientWidth * devicePixelRatio);
  canvas.height = Math.round(Math.min(height * devicePixelRatio, tallestCanvas));
  const x = (/** @type {number} */ column) => Math.round((column * canvas.width) / columns);
  const y = (/** @type {number} */ row) => Math.round((row * canvas.height) / rows.length);
  const seam = canvas.width / columns >= 8 ? 1 : 0;

  const [whole, gaps, tails] = [".whole", ".gaps", ".tails"].map(colour);
  rows.forEach((s, row) => {
    for (let i = 0; i < columns; i++) {
      const [stored, missing] = [s.stored[i], s.missing[i]];
      if (stored + missing === 0) continue;
      context.fillStyle = missing === 0 ? whole : 2 * s.in_tail[i] > missing ? tails : gaps;
      // Most cells lack a fraction of a percent, so the scale is logarithmic, from 0.1% to all.
      const strength = Math.max(0, 1 + Math.log10(missing / (stored + missing)) / 3);
      context.globalAlpha = missing === 0 ? 1 : 0.16 + 0.84 * strength ** 2;
      context.fillRect(x(i), y(row), x(i + 1) - x(i) - seam, y(row + 1) - y(row) - 1);
    }
  });

  const starts = Array.from({ length: columns }, (_, i) => bucket(answer, i)[0]);
  const view = currentView();
  const openRow = rows.findIndex((s) => s.labels.site === view.site);
  const openColumns = starts.flatMap((t, i) => (t >= Date.parse(view.since) && !(t >= Date.parse(view.until)) ? [i] : []));
  [...sites.children].forEach((button, row) => (button.ariaCurrent = String(row === openRow)));
  if (openRow >= 0 && openColumns.length > 0) {
    const [left, right] = [x(openColumns[0]), x(openColumns[0] + openColumns.length)];
    Object.assign(context, { globalAlpha: 1, strokeStyle: colour("h2"), lineWidth: 2 });
    context.strokeRect(left + 1, y(openRow) + 1, Math.max(1, right - left - 2 - seam), y(openRow + 1) - y(openRow) - 3);
  }

  const every = Math.ceil((columns * 85) / canvas.clientWidth);
  const label = (/** @type {number} */ t) => format.time(t).slice(answer.to - answer.from > day ? 5 : 11);
  times.replaceChildren(...starts.flatMap((t, i) =>
    i % every === 0 && (i === 0 || i + every <= columns) ? [span(h("span", {}, label(t)), i / columns, (i + every) / columns)] : []));
}

/** @param {MouseEvent} event */
function cellAt(event) {
  const s = shown?.rows[Math.floor((event.offsetY / canvas.clientHeight) * shown.rows.length)];
  if (!shown || !s) return;
  const i = Math.min(Math.floor((event.offsetX / canvas.clientWidth) * s.stored.length), s.stored.length - 1);
  return { s, i, range: bucket(shown.answer, i) };
}

canvas.addEventListener("mousemove", (event) => {
  const cell = cellAt(event);
  if (!cell) return;
  const { s, i, range } = cell;
  showTip(event, [s.labels.site, format.range(...range), `${format.count(s.stored[i])} stored, ${format.absent(s.missing[i], s.in_tail[i])}`]);
});
canvas.addEventListener("mouseleave", hideTip);
canvas.addEventListener("click", (event) => {
  const cell = cellAt(event);
  if (cell) open(cell.s.labels.site, ...cell.range);
});

export const heatMapPanel = new Panel("#completeness", load, { subject: () => subjectOf(currentView()) });
