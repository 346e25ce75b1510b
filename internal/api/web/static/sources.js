// The incomplete sources of one site, and the holes of one of them.

import { currentView, go, narrow } from "./address.js";
import * as api from "./api.js";
import { find, h, link, row, span } from "./dom.js";
import * as format from "./format.js";
import { Panel } from "./panel.js";
import { floor, parseTime } from "./time.js";

/** @import { Answer, Report } from "./types.js" */

/** How many sources, and holes of a source, are listed at first and added at a time. */
const pageSize = 50;

const title = find("#sources-title", HTMLElement);
const list = find("#source-list", HTMLElement);
const chartSite = find("#chart-site", HTMLButtonElement);

let shownCell = "";
const wanted = { sources: pageSize, holes: pageSize };

/**
 * Makes the button that lists more sources or holes, if there are more.
 * @param {keyof typeof wanted} what
 * @param {number} all
 */
function showMore(what, all) {
  return all <= wanted[what] ? "" : link(`${format.count(all - wanted[what])} more ${what}`, () => {
    wanted[what] += Math.max(pageSize, wanted[what]);
    sourcesPanel.refresh(currentView().live !== "");
  });
}

/** @param {Report} report */
function holesOf(report) {
  return [
    ...(report.gaps ?? []).map((gap) => ({
      kind: "gap", from: gap.from, to: gap.to,
      readings: `${format.count(gap.last - gap.first + 1)} (numbers ${gap.first} to ${gap.last})`,
    })),
    ...(report.tails ?? []).map((tail) => ({ kind: "tail", from: tail.from, to: tail.to ?? Infinity, readings: "unknown" })),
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
  const table = h("table", { className: "holes" }, row("th", "hole", "when", "readings"),
    ...holes.slice(0, wanted.holes).map(({ kind, from, to, readings }) =>
      row("td", kind, to === Infinity ? `since ${format.time(from)}` : format.range(from, to), readings)));
  const chart = link("Chart this machine", () => go({ match: narrow("", "machine", report.machine), by: "machine" }));
  return h("tr", {}, h("td", { colSpan: 5 }, table, h("div", { className: "bar" }, showMore("holes", holes.length), chart)));
}

/** @param {AbortSignal} signal */
async function load(signal) {
  const view = currentView();
  chartSite.hidden = !view.site;
  title.textContent = view.site ? `Sources of ${view.site}` : "Sources";
  const cell = JSON.stringify([view.metric, view.match, view.site, view.since || view.from, view.until || view.to]);
  if (cell !== shownCell) {
    Object.assign(wanted, { sources: pageSize, holes: pageSize });
    list.replaceChildren();
  }
  shownCell = cell;
  if (!view.site || !view.metric) {
    list.replaceChildren(h("p", { className: "note" }, "Choose a cell or a site in the heat map to see its sources and their holes."));
    return;
  }

  const match = narrow(view.match, "site", view.site);
  chartSite.onclick = () => go({ match, by: "site" });
  const now = floor(api.now(), 1000);
  const [from, to] = [view.since || view.from, view.until || view.to].map((t) => parseTime(t, now));
  await api.checkLabels(view.match, "", signal);
  const answer = await api.query({ metric: view.metric, match, from, to, over: "count", detail: "holes" }, signal);

  const reports = (answer.sources ?? []).sort((a, b) => b.missing - a.missing);
  const incomplete = reports.filter((r) => r.missing > 0).length;
  const rows = reports.filter((r, i) => i < wanted.sources || r.machine === view.machine).flatMap((r) => {
    const isOpen = r.machine === view.machine;
    const name = h("span", {}, link(r.machine, () => go({ machine: isOpen ? "" : r.machine })), r.term ? ` (term ${r.term})` : "", r.limits_broken ? " (outside its limits)" : "");
    const line = row("td", name, strip(answer, r), format.count(r.stored), format.count(r.in_gaps), format.count(r.in_tail));
    return isOpen ? [line, holeList(r)] : [line];
  });
  const next = h("div", {},
    h("p", { className: "note" }, `${format.range(from, to)}: ${format.count(incomplete)} of ${format.counted(answer.source_count, "source")} incomplete`),
    rows.length > 0 ? h("table", {}, row("th", "machine", "", "stored", "in gaps", "in tail"), ...rows) : "",
    showMore("sources", reports.length));
  // A refresh that changes nothing leaves the keyboard's focus and any selected text alone.
  if (!next.isEqualNode(list.firstChild)) list.replaceChildren(next);
}

export const sourcesPanel = new Panel("#sources", load);
