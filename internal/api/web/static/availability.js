// The availability report: how each group's time was spent, and which machines have long been silent.

import { groupingOf, metricsOf } from "./address.js";
import * as api from "./api.js";
import { availabilityCsv } from "./csv.js";
import { h, span } from "./dom.js";
import * as format from "./format.js";
import { keyOf, Order } from "./order.js";
import { pastRange, settle, spell } from "./range.js";
import { table } from "./table.js";

/** @import { Availability, Narrowing, Outcome, Shares } from "./types.js" */

const states = /** @type {const} */ (["reporting", "off", "lost", "unknown"]);
const order = new Order();

/** @param {Shares} shares */
function bar(shares) {
  let left = 0;
  return h(
    "div",
    { className: "ruler" },
    ...states
      .filter((state) => Number(shares[state]) > 0)
      .map((state) => span(h("i", { className: state }), left, (left += Number(shares[state])))),
  );
}

/** @param {Shares} shares */
const inWords = (shares) => states.map((state) => `${format.share(shares[state])} ${state}`).join(", ");

/** @param {Narrowing} n */
const narrowing = (n) => [n.lower_rises, n.upper_falls].map(format.atLeast);

/**
 * @param {Availability} report
 * @param {string} question
 */
function tablesOf(report, question) {
  const ranked = report.groups.map((g) => ({ g, key: keyOf(g.labels), rank: 1 - Number(g.coverage) }));
  const groups = order.arrange(ranked, question).map(({ g }) => g);
  const legend = h(
    "div",
    { className: "bar legend" },
    ...states.map((state) => h("span", {}, h("i", { className: `key ${state}` }), state)),
    h("span", { className: "grow" }, "Time in holes may still fill, unless its producer has given it up."),
  );
  const shares = table(
    `Shares of time in service, ${format.range(report.from, report.to - (report.to % 1000))}`,
    ["group", "", ...states, "may fill", "given up", "sources", "silent", "coverage"],
    groups,
    (g) => [
      format.group(g.labels),
      bar(g),
      ...[...states.map((state) => g[state]), g.may_fill, g.given_up].map(format.share),
      format.count(g.sources),
      format.count(g.silent),
      format.share(g.coverage),
    ],
  );
  if (report.silent.length === 0) {
    return [shares, legend, h("p", { className: "note" }, `No machine has been silent for ${report.silent_for}.`)];
  }
  const silent = table(
    `Silent for ${report.silent_for} or more, and how retiring each would narrow its group's mean total`,
    ["machine", "site", "silent since", "lower bound rises by", "upper bound falls by"],
    report.silent,
    (s) => [
      s.target ? `${s.machine} ${s.target}` : s.machine,
      h("span", { className: "name" }, s.site),
      format.time(s.since),
      ...narrowing(s),
    ],
  );
  return [shares, legend, silent];
}

/**
 * @param {import("./address.js").View} view
 * @param {AbortSignal} signal
 * @returns {Promise<Outcome>}
 */
export async function askAvailability(view, signal) {
  const { match, silent_for } = view;
  const [[metric, ...others], by] = [metricsOf(view), groupingOf(view)];
  const { from, to, notes } = pastRange(await settle(view, view, signal));
  await api.checkLabels([metric], match, by, signal);
  const report = await api.availability({ metric, match, by, from, to, silent_for }, signal);
  if (others.length > 0) notes.push(`A report is about one metric, and this one is about ${metric}.`);
  notes.push(...(report.warnings ?? []), ...format.confinement(report));
  if (report.total.seconds === 0) {
    const totals = `No machine was in service ${spell(view)}: that is before any data, or all were retired.`;
    return { tone: "", verdict: "No data", totals, notes };
  }
  return {
    tone: report.complete ? "good" : "warn",
    verdict: report.complete ? "Complete" : "Incomplete",
    notes,
    totals: `${format.counted(report.total.sources, "source")}: ${inWords(report.total)}`,
    tables: tablesOf(report, JSON.stringify([metric, match, by, view.from, view.to])),
    csv: () => availabilityCsv(report),
  };
}
