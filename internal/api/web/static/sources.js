// The incomplete sources of one site, and the holes of one of them.

import { currentView, go, metricsOf, narrow } from "./address.js";
import * as api from "./api.js";
import { find, h, link, row, span, update } from "./dom.js";
import * as format from "./format.js";
import { Order } from "./order.js";
import { Panel } from "./panel.js";
import { hasCode } from "./problem.js";
import { pastRange, respell, settle } from "./range.js";

/** @import { Answer, Report } from "./types.js" */

/** How many sources, and holes of a source, are listed at first and added at a time. */
const pageSize = 50;

const title = find("#sources-title", HTMLElement);
const list = find("#source-list", HTMLElement);
const chartSite = find("#chart-site", HTMLButtonElement);

const order = new Order();
let shownCell = "";
/** The site to show if none is chosen, and the question that matches it alone. */
let only = { site: "", selection: "" };

const selectionOf = (/** @type {import("./address.js").View} */ view) => JSON.stringify([view.metric, view.match]);

/** Gives the open cell's range, or else the question's. */
const rangeOf = (/** @type {import("./address.js").View} */ view) => ({
  from: view.since || view.from,
  to: view.until || view.to,
});

/**
 * Has the panel show, unless another is chosen, the one site that the question is about.
 * @param {string} site empty if there are several
 */
export function followOnlySite(site) {
  const [view, before] = [currentView(), only];
  only = { site, selection: selectionOf(view) };
  if (!view.site && (site !== before.site || (site && only.selection !== before.selection)))
    sourcesPanel.refresh(view.live !== "");
}

/** @param {"sources" | "holes"} what */
const wanted = (what) => Number(currentView()[what]) || pageSize;

/** @param {Partial<import("./address.js").View>} question */
function showChart(question) {
  go({ ask: "history", ...question });
  find("#verdict", HTMLElement).scrollIntoView({ block: "nearest" });
}

/**
 * Makes the button that lists more sources or holes, if there are more.
 * @param {"sources" | "holes"} what
 * @param {number} all
 */
function showMore(what, all) {
  const more = () => go({ [what]: String(2 * wanted(what)) }, "replaceState");
  return all <= wanted(what) ? "" : link(`${format.count(all - wanted(what))} more ${what}`, more, `more ${what}`);
}

/** @param {Report} report */
function holesOf(report) {
  return [
    ...(report.gaps ?? []).map((gap) => ({
      kind: "gap",
      from: gap.from,
      to: gap.to,
      readings: `${format.count(gap.last - gap.first + 1)} (numbers ${gap.first} to ${gap.last})`,
    })),
    ...(report.tails ?? []).map((tail) => ({
      kind: "tail",
      from: tail.from,
      to: tail.to ?? Infinity,
      readings: "unknown",
    })),
  ].sort((a, b) => a.from - b.from);
}

/**
 * Draws a source's holes along the answer's range. Holes too close to tell apart share a mark.
 * @param {Answer} answer
 * @param {Report} report
 */
function strip(answer, report) {
  const place = (/** @type {number} */ t) => Math.max(0, Math.min((t - answer.from) / (answer.to - answer.from), 1));
  /** @type {{kind: string, left: number, right: number}[]} */
  const marks = [];
  for (const { kind, from, to } of holesOf(report)) {
    const last = marks.at(-1);
    if (last?.kind === kind && place(from) - last.right < 0.004) last.right = place(to);
    else marks.push({ kind, left: place(from), right: place(to) });
  }
  return h("div", { className: "strip" }, ...marks.map((m) => span(h("i", { className: m.kind }), m.left, m.right)));
}

/** @param {Report} report */
function holeList(report) {
  const holes = holesOf(report);
  const table = h(
    "table",
    { className: "holes" },
    row("th", "hole", "when", "readings"),
    ...holes
      .slice(0, wanted("holes"))
      .map(({ kind, from, to, readings }) =>
        row("td", kind, to === Infinity ? `since ${format.time(from)}` : format.range(from, to), readings),
      ),
  );
  const { machine } = report;
  const chart = link("Chart this machine", () => {
    const view = currentView();
    showChart({ match: narrow(view.match, "machine", machine), by: "machine", machine, ...rangeOf(view) });
  });
  return h(
    "tr",
    {},
    h("td", { colSpan: 5 }, table, h("div", { className: "bar" }, showMore("holes", holes.length), chart)),
  );
}

/**
 * @param {Answer} answer
 * @param {string} open the machine whose holes are listed
 */
function sourceList(answer, open) {
  const ranked = (answer.sources ?? []).map((r) => ({ r, key: `${r.machine} ${r.term} ${r.target}`, rank: r.missing }));
  const rows = order
    .arrange(ranked, shownCell)
    .filter(({ r }, i) => i < wanted("sources") || r.machine === open)
    .flatMap(({ r, key }) => {
      const isOpen = r.machine === open;
      const name = h(
        "span",
        { className: "name" },
        link(r.machine, () => go({ machine: isOpen ? "" : r.machine }), key),
        r.target ? ` ${r.target}` : "",
        r.term ? ` (term ${r.term})` : "",
        r.limits_broken ? " (outside its limits)" : "",
      );
      const line = row(
        "td",
        name,
        strip(answer, r),
        format.count(r.stored),
        format.count(r.in_gaps),
        format.count(r.in_tail),
      );
      return isOpen ? [line, holeList(r)] : [line];
    });
  const incomplete = ranked.filter(({ r }) => r.missing > 0).length;
  const counts = `${format.count(incomplete)} of ${format.counted(answer.source_count, "source")} incomplete`;
  return h(
    "div",
    {},
    h("p", { className: "note" }, `${format.range(answer.from, answer.to)}: ${counts}`),
    rows.length > 0 ? h("table", {}, row("th", "machine", "", "stored", "in gaps", "in tail"), ...rows) : "",
    showMore("sources", ranked.length),
  );
}

/** @param {string} text */
const say = (text) => update(list, [h("p", { className: "note" }, text)]);

/** @param {AbortSignal} signal */
async function load(signal) {
  const view = currentView();
  const site = view.site || (only.selection === selectionOf(view) ? only.site : "");
  const range = rangeOf(view);
  const match = narrow(view.match, "site", site);
  chartSite.hidden = !view.site;
  chartSite.onclick = () => showChart({ match, by: "site", site, machine: view.machine, ...range });
  title.textContent = site ? `Sources of ${site}` : "Sources";
  const cell = JSON.stringify([selectionOf(view), site, range]);
  if (cell !== shownCell) list.replaceChildren();
  shownCell = cell;
  if (!site) return say("Choose a cell or a site in the heat map to see its sources and their holes.");

  try {
    await api.checkClocks(view.tz, signal);
    const { from, to } = pastRange(await settle(range, view, signal));
    await api.checkLabels(metricsOf(view), view.match, "", signal);
    // A level, as in the charts, is also incomplete for a hole that lies within a hold before the range.
    const answer = await api.query(
      { metric: metricsOf(view)[0], match, from, to, over: view.over && "count", detail: "holes" },
      signal,
    );
    if (metricsOf(view).length > 1) title.textContent = `Sources of ${answer.metric} at ${site}`;
    update(list, [sourceList(answer, view.machine)]);
  } catch (error) {
    if (hasCode(error, "future")) say("The range is in the future.");
    else if (hasCode(error, "no_match")) say(`The question has no source at ${site}.`);
    else throw respell(error, range);
  }
}

export const sourcesPanel = new Panel("#sources", load);
