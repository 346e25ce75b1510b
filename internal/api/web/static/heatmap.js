// Completeness by site and hour. A click on a cell or a site opens its sources.

import { currentView, go, metricsOf } from "./address.js";
import * as api from "./api.js";
import { find, h, link, span, update } from "./dom.js";
import * as format from "./format.js";
import { missingShares, Order } from "./order.js";
import { Panel } from "./panel.js";
import { hasCode } from "./problem.js";
import { pastRange, respell, settle } from "./range.js";
import { Reader } from "./reader.js";
import { followOnlySite } from "./sources.js";
import { bucketAt, day, edgesOf, floorInZone, hour, roundStep, timelineOf } from "./time.js";

/** @import { Series } from "./types.js" */

/** Ranges of more hours than this get longer columns. */
const mostColumns = 200;
/** Browsers refuse a canvas much taller than this many pixels. */
const tallestCanvas = 16_000;

const title = find("#heat-title", HTMLElement);
const times = find("#heat-times", HTMLElement);
const sites = find("#heat-sites", HTMLElement);
const canvas = find("#heat canvas", HTMLCanvasElement);
const cursor = find("#heat .cursor", HTMLElement);
const note = find("#heat-note", HTMLElement);
const order = new Order();

/** @type {Series[]} */
let rows = [];
/** @type {number[]} */
let edges = [];

/** @param {import("./address.js").View} view */
const subjectOf = (view) => JSON.stringify([view.metric, view.match, view.from, view.to, view.tz]);

/**
 * @param {import("./address.js").View} view
 * @param {AbortSignal} signal
 */
async function ask(view, signal) {
  await api.checkClocks(view.tz, signal);
  const range = pastRange(await settle(view, view, signal));
  const { to } = range;
  // The last day is always kept, so a live map may reach back that far.
  const from = Math.min(range.from, ["now", "settled"].includes(view.to) ? to - day + hour : Infinity);
  const step = roundStep(Math.max(hour, (to - from) / mostColumns));
  await api.checkLabels(metricsOf(view), view.match, "", signal);
  const question = {
    metric: metricsOf(view)[0],
    match: view.match,
    by: "site",
    // A level is also incomplete for a hole within a hold before it, so the map asks as the verdict does.
    over: view.over && "count",
    from: floorInZone(from, hour),
    to,
    step,
    tz: view.tz,
    detail: "summary",
    partial: view.partial && "true",
  };
  const answer = await api.query(question, signal).catch((error) => {
    if (!hasCode(error, "expired") || question.from === range.from) throw error;
    question.from = range.from; // a hold may reach from the added time into expired days
    return api.query(question, signal);
  });
  return { answer, shareOf: await missingShares(answer, question, signal) };
}

/** @param {AbortSignal} signal */
async function load(signal) {
  const view = currentView();
  const asked = await ask(view, signal).catch((error) =>
    hasCode(error, "future") ? undefined : Promise.reject(respell(error, view)),
  );
  const answer = asked?.answer;
  const isEmpty = !answer || (answer.complete && answer.stored === 0);
  note.textContent = !answer ? "The range is in the future." : isEmpty ? "The range has no data." : "";
  const ranked = isEmpty ? [] : answer.series.map((s) => ({ s, key: s.labels.site, rank: asked.shareOf(s.labels) }));
  const read = edges[reader.cell.column];
  rows = order.arrange(ranked, subjectOf(view)).map(({ s }) => s);
  edges = isEmpty ? [] : edgesOf(timelineOf(answer));

  const left = answer?.unavailable?.length;
  title.textContent =
    `Completeness ${metricsOf(view).length > 1 ? `of ${metricsOf(view)[0]} ` : ""}` +
    `by site and ${!answer || answer.step === "1h" ? "hour" : (answer.calendar ?? answer.step)}` +
    (left ? ` (${format.counted(left, "site")} unavailable)` : "");
  // The map is one stop for Tab, however many sites it has. Space on it does what a site's name does.
  update(
    sites,
    rows.map(({ labels }, row) =>
      Object.assign(
        link(labels.site, () => {
          openSite(row);
          find("#sources", HTMLElement).scrollIntoView({ block: "nearest" });
        }),
        { tabIndex: -1, title: labels.site },
      ),
    ),
  );
  const longest = rows.reduce((most, { labels }) => Math.max(most, labels.site.length), 0);
  find("#completeness", HTMLElement).style.setProperty("--longest-name", `${longest * 7 + 12}px`);
  find("#heat", HTMLElement).hidden = times.hidden = isEmpty;
  paintHeatMap();
  reader.redrawn(read === undefined ? 0 : bucketAt(edges, read) - reader.cell.column);
  followOnlySite(rows.length === 1 && !left ? rows[0].labels.site : "");
}

/**
 * Opens a row's sources, from one column up to another.
 * @param {number} row
 * @param {number} first
 * @param {number} end
 */
function openSite(row, first = 0, end = edges.length - 1) {
  const growing = end === edges.length - 1 && currentView().to === "now";
  go({
    site: rows[row].labels.site,
    since: format.iso(edges[first]),
    until: growing ? "now" : format.iso(edges[end]),
    machine: "",
  });
}

/**
 * Takes a colour from the legend, so that the two agree in both themes.
 * @param {string} selector
 */
const colour = (selector) => getComputedStyle(find(`#completeness ${selector}`, HTMLElement)).color;

/** Draws the last answer, and marks the part that is open. */
export function paintHeatMap() {
  const context = canvas.getContext("2d");
  if (!context) return;
  if (rows.length === 0 || canvas.clientWidth === 0) return context.reset();
  const columns = edges.length - 1;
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
      const [stored, missing] = s.partial ? [0, 1] : [s.stored[i], s.missing[i]];
      if (stored + missing === 0) continue;
      context.fillStyle = missing === 0 ? whole : s.partial || 2 * s.in_tail[i] > missing ? tails : gaps;
      // Most cells lack a fraction of a percent, so the scale is logarithmic, from 0.1% to all.
      const strength = Math.max(0, 1 + Math.log10(missing / (stored + missing)) / 3);
      context.globalAlpha = missing === 0 ? 1 : 0.16 + 0.84 * strength ** 2;
      context.fillRect(x(i), y(row), x(i + 1) - x(i) - seam, y(row + 1) - y(row) - 1);
    }
  });

  const starts = edges.slice(0, -1);
  const view = currentView();
  const openRow = rows.findIndex((s) => s.labels.site === view.site);
  const openColumns = starts.flatMap((t, i) =>
    t >= Date.parse(view.since) && !(t >= Date.parse(view.until)) ? [i] : [],
  );
  [...sites.children].forEach((button, row) => (button.ariaCurrent = String(row === openRow)));
  if (openRow >= 0 && openColumns.length > 0) {
    const [left, right] = [x(openColumns[0]), x(openColumns[0] + openColumns.length)];
    Object.assign(context, { globalAlpha: 1, strokeStyle: colour("h2"), lineWidth: 2 });
    context.strokeRect(left + 1, y(openRow) + 1, Math.max(1, right - left - 2 - seam), y(openRow + 1) - y(openRow) - 3);
  }

  const every = Math.ceil((columns * 85) / canvas.clientWidth);
  const label = (/** @type {number} */ t) => format.time(t).slice(edges[columns] - edges[0] > day ? 5 : 11);
  times.replaceChildren(
    ...starts.flatMap((t, i) =>
      i % every === 0 && (i === 0 || i + every <= columns)
        ? [span(h("span", {}, label(t)), i / columns, (i + every) / columns)]
        : [],
    ),
  );
}

const reader = new Reader(canvas, {
  size: () => ({ columns: edges.length - 1, rows: rows.length }),
  locate: ({ offsetX, offsetY }) => ({
    column: Math.floor((offsetX / canvas.clientWidth) * (edges.length - 1)),
    row: Math.floor((offsetY / canvas.clientHeight) * rows.length),
  }),
  describe({ column: i, row }) {
    const s = rows[row];
    return [
      s.labels.site,
      format.range(edges[i], edges[i + 1]),
      `${format.count(s.stored[i])} stored, ${s.partial ? format.partial : format.absent(s.missing[i], s.in_tail[i])}`,
    ];
  },
  mark({ column, row }) {
    Object.assign(cursor.style, { top: `${(100 * row) / rows.length}%`, height: `${100 / rows.length}%` });
    return Object.assign(span(cursor, column / (edges.length - 1), (column + 1) / (edges.length - 1)), {
      hidden: false,
    });
  },
  unmark: () => (cursor.hidden = true),
  open: ({ column, row }) => openSite(row, column, column + 1),
});
canvas.addEventListener("keydown", (event) => {
  if (event.key !== " " || !rows[reader.cell.row]) return;
  event.preventDefault();
  openSite(reader.cell.row);
});

export const heatMapPanel = new Panel("#completeness", load, { subject: () => subjectOf(currentView()) });
