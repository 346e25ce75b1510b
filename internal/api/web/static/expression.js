// The questions that are answered as expressions are: PromQL, and the state now.

import { currentView, groupingOf, metricsOf } from "./address.js";
import * as api from "./api.js";
import { evaluationsCsv } from "./csv.js";
import { h } from "./dom.js";
import * as format from "./format.js";
import { instantTable } from "./instant.js";
import { keyOf } from "./order.js";
import { outerGrouping } from "./promql.js";
import { buckets, settle } from "./range.js";
import { edgesOf, hour, isCalendar, parseDuration } from "./time.js";
import { wallTime } from "./zone.js";

/** @import { View } from "./address.js" */
/** @import { EvaluatedSeries, Evaluation, Line, Outcome } from "./types.js" */

/**
 * @param {Evaluation[]} evaluations
 * @param {string} name of the CSV file
 * @returns {Outcome}
 */
function summarise(evaluations, name) {
  const series = evaluations.flatMap((e) => e.series);
  const possible = series.filter((s) => s.presence.includes("possible")).length;
  const exact = evaluations.every((e) => e.exact);
  const tolerable = evaluations.every((e) => e.good_enough);
  const [all, doubtful] = [series.length, possible].map(format.count);
  let totals = `${all} series`;
  if (series.length === 0) {
    totals = `No series is in the result${exact ? ": none passes, or no machine was on" : ""}`;
  } else if (possible > 0) {
    totals =
      evaluations[0].times.length > 1
        ? `${all} series, ${doubtful} of them only possibly in the result at some instants`
        : `${format.count(series.length - possible)} series certainly in the result, and ${doubtful} possibly`;
  }
  const notes = evaluations.flatMap((e) => [...(e.warnings ?? []), ...(e.infos ?? []), ...format.confinement(e)]);
  return {
    tone: !exact && !tolerable ? "warn" : series.length > 0 ? "good" : "",
    verdict: !exact ? `Bounded${tolerable ? ", but good enough" : ""}` : series.length > 0 ? "Exact" : "Empty",
    totals,
    notes: [...new Set(notes)],
    csv: () => evaluationsCsv(name, evaluations),
  };
}

/** @param {number} since by the browser's clock */
const ago = (since) => `${format.age(`${Math.max(1, Date.now() - since)}ms`)} ago`;

/**
 * Says how old an evaluation's instant is. While the page is live, that goes on counting.
 * @param {Evaluation} e
 */
function ageOf(e) {
  if (!currentView().live) return `${format.age(e.age)} before it was asked`;
  // The answer may have been long on its way.
  const since = Date.now() - Math.max(e.age ? parseDuration(e.age) : 0, api.now() - e.times[0]);
  const element = h("span", {}, ago(since));
  element.dataset.since = String(since);
  return element;
}

setInterval(() => {
  for (const element of document.querySelectorAll("[data-since]")) {
    element.textContent = ago(Number(element.getAttribute("data-since")));
  }
}, 1000);

/**
 * @param {Evaluation[]} evaluations
 * @param {string[]} titles one for each
 * @returns {Outcome}
 */
function present(evaluations, titles) {
  const tables = evaluations.map((e, i) =>
    instantTable(h("span", {}, `${titles[i]} at ${format.time(e.times[0])}, `, ageOf(e)), e),
  );
  return { ...summarise(evaluations, "now"), tables };
}

/**
 * @param {View} view
 * @param {AbortSignal} signal
 */
export async function askNow(view, signal) {
  const { match, across, tolerance } = view;
  const [metrics, by, estimate] = [metricsOf(view), groupingOf(view), view.estimate && "true"];
  await api.checkLabels(metrics, match, by, signal);
  const evaluations = await Promise.all(
    metrics.map((metric) => api.present({ metric, match, by, across, estimate, tolerance }, signal)),
  );
  const outcome = present(evaluations, metrics);
  if (evaluations.some((e) => e.series.some((s) => s.presence[0] === "possible"))) {
    outcome.notes?.push("A group is only possibly in the result if all its machines may be off, or its series absent.");
  }
  return outcome;
}

/**
 * @param {EvaluatedSeries} s
 * @param {string} name
 * @returns {Line}
 */
function lineOf(s, name) {
  const possible = s.presence.filter((p) => p === "possible").length;
  const bounded = s.presence.filter((p, i) => p === "certain" && s.value[i] === "NaN" && s.missing[i] > 0).length;
  const parts = [
    bounded && `${format.count(bounded)} bounded`,
    possible && `${format.count(possible)} possible`,
  ].filter(Boolean);
  return {
    key: keyOf(s.labels),
    rank: possible + bounded,
    metric: "",
    name,
    note: parts.length > 0 ? `${parts.join(" and ")} of ${format.counted(s.presence.length, "point")}` : "exact",
    drawn: { observed: s.value, lower: s.lower, upper: s.upper, presence: s.presence },
    cell: (i) =>
      s.presence[i] === "absent"
        ? ["certainly not in the result"]
        : [
            `${s.presence[i] === "possible" ? "possibly in the result, " : ""}${format.point(s, i)}`,
            format.absent(s.missing[i]) + format.goodEnough(s, i),
          ],
  };
}

/**
 * Tells whether the view's zone has several offsets at the steps of a range.
 * @param {{from: number, to: number}} range
 * @param {number} step
 */
const clocksChange = ({ from, to }, step) => new Set(edgesOf({ from, to, step }).map((t) => wallTime(t) - t)).size > 1;

/**
 * @param {View} view
 * @param {AbortSignal} signal
 * @returns {Promise<Outcome>}
 */
export async function askExpression(view, signal) {
  const { expr, bound, tolerance } = view;
  if (!expr) return { tone: "", verdict: "No question", totals: "Write a PromQL expression above, and press Enter." };
  if (view.when === "now") {
    const estimate = view.estimate && "true";
    return present([await api.evaluate({ expr, bound, estimate, tolerance }, signal)], ["The value"]);
  }
  if (isCalendar(view.step, ""))
    throw new Error(`an expression's step is a fixed length, such as 1h or 1d, and "${view.step}" is not`);
  const { notes, ...range } = buckets({ ...view, ...(await settle(view, view, signal)), tz: "" }, 0);
  const step = parseDuration(range.step);
  if (isCalendar(range.step, view.tz) && clocksChange(range, step)) {
    // Days of this zone differ in length, and an expression's steps cannot.
    const hours = `${step / hour}h`;
    if (view.step)
      throw new Error(`the clocks change in this range, and an expression's step is a fixed length; write ${hours}`);
    range.step = hours;
  }
  const evaluation = await api.evaluate({ expr, bound, tolerance, ...range }, signal);
  const { times, series } = evaluation;
  const outcome = summarise([evaluation], "expression");
  outcome.notes?.unshift(...notes);
  if (times.length === 0) return outcome;

  const nameOf = format.seriesNamer(series, outerGrouping(expr));
  // Each point is drawn as wide as a step, with its instant in the middle.
  const from = Math.max(0, times[0] - Math.floor(step / 2));
  return {
    ...outcome,
    asked: `${format.range(times[0], times[times.length - 1])}, every ${range.step}`,
    plot: {
      timeline: { from, to: from + times.length * step, step },
      when: (i) => format.time(times[i]),
      lines: series.map((s) => lineOf(s, nameOf(s))),
    },
  };
}
