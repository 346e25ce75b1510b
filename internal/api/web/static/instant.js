// An expression's value at one instant, as a table.

import { h, span } from "./dom.js";
import * as format from "./format.js";
import { outerGrouping } from "./promql.js";
import { table } from "./table.js";

/** @import { EvaluatedSeries, Evaluation } from "./types.js" */

/**
 * Returns the function that draws a series' bounds, on a scale that all the series share. It never draws an estimate.
 * @param {EvaluatedSeries[]} all
 */
function ruler(all) {
  const figures = all.flatMap((s) => [Number(s.lower[0]), Number(s.upper[0])]).filter(Number.isFinite);
  const least = figures.reduce((a, b) => Math.min(a, b), 0);
  const length = 1.05 * (figures.reduce((a, b) => Math.max(a, b), 0) - least) || 1;
  const place = (/** @type {number | string} */ v) => Math.max(0, Math.min((Number(v) - least) / length, 1));
  return (/** @type {EvaluatedSeries} */ s) => {
    const className = s.presence[0] === "possible" ? "possible" : s.value[0] === "NaN" ? "band" : "exact";
    const mark = s.lower[0] === "NaN" ? "" : span(h("i", { className }), place(s.lower[0]), place(s.upper[0]));
    return h("div", { className: "ruler" }, mark);
  };
}

/**
 * An estimate is called a guess wherever it stands, so that it cannot be copied without that word.
 * @param {EvaluatedSeries} s
 */
function guess(s) {
  const estimate = s.estimate?.[0] ?? "NaN";
  if (s.value[0] !== "NaN") return "";
  return h("em", { className: "guess" }, estimate === "NaN" ? "no guess" : `guess: about ${format.roughly(estimate)}`);
}

/**
 * @param {Node} title
 * @param {Evaluation} evaluation
 */
export function instantTable(title, { expr, series }) {
  const draw = ruler(series);
  /** @type {[heading: string, cell: (s: EvaluatedSeries) => Node | string][]} */
  const columns = [["group", format.seriesNamer(series, outerGrouping(expr))]];
  if (series.some((s) => s.presence[0] === "possible")) {
    columns.push([
      "in the result",
      (s) =>
        s.presence[0] === "certain"
          ? h("span", { className: "pill good" }, "certainly")
          : h("span", { className: "pill warn" }, "possibly"),
    ]);
  }
  columns.push(["true value", (s) => format.point(s, 0)], ["", draw]);
  columns.push(["readings", (s) => format.absent(s.missing[0]) + format.goodEnough(s, 0)]);
  if (series.some((s) => s.estimate)) columns.push(["estimate, not a bound", guess]);
  return table(
    title,
    columns.map(([heading]) => heading),
    series,
    (s) => columns.map(([, cell]) => cell(s)),
  );
}
