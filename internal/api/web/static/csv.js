// Answers as CSV files.

import { iso } from "./format.js";
import { edgesOf, timelineOf } from "./time.js";

/** @import { Answer, Availability, Evaluation, Sheet } from "./types.js" */

/**
 * Quotes text that users chose. An apostrophe goes before what a spreadsheet would run as a formula.
 * @param {string} value
 */
const text = (value) => `"${value.replace(/^(?=\s*[=+\-@]|[\t\r\n])/, "'").replaceAll('"', '""')}"`;

/**
 * Lays out groups' rows, each led by its group's labels. A label that has a column's name gets label_ in front.
 * @param {string} name of the file
 * @param {string[]} columns
 * @param {{labels: Record<string, string>, rows: unknown[][]}[]} groups
 * @returns {Sheet}
 */
function sheet(name, columns, groups) {
  const names = [...new Set(groups.flatMap(({ labels }) => Object.keys(labels)))];
  const parts = groups.map(({ labels, rows }) => {
    const group = names.map((label) => text(Object.hasOwn(labels, label) ? labels[label] : ""));
    return rows.map((row) => `${[...group, ...row]}\r\n`).join("");
  });
  const header = [...names, ...columns];
  names.forEach((_, i) => {
    while (header.some((other, j) => j !== i && other === header[i])) header[i] = `label_${header[i]}`;
  });
  return { name, parts: [`${[...header.slice(0, names.length).map(text), ...columns]}\r\n`, ...parts] };
}

/** @type {(answer: {good_enough?: boolean}) => "good_enough"[]} */
const marksOf = (answer) => (answer.good_enough === undefined ? [] : ["good_enough"]);

/**
 * Lays out answers, one row a cell. The value column is empty unless the cell is complete.
 * @param {Answer[]} answers with the same buckets
 */
export function answersCsv(answers) {
  const columns = /** @type {const} */ (["observed", "lower", "upper", "stored", "missing", "in_tail", "coverage"]);
  const figures = [...columns.filter((name) => name !== "coverage" || answers[0].then), ...marksOf(answers[0])];
  const edges = edgesOf(timelineOf(answers[0])).map(iso);
  const groups = answers.flatMap((a) => {
    const metric = answers.length > 1 && { __name__: a.metric };
    return [
      ...a.series.map((s) => ({
        labels: { ...metric, ...s.labels },
        rows: s.observed.map((observed, i) => {
          const lack = s.partial ? "partial" : s.missing[i] > 0 && "incomplete";
          const state = lack ? [lack, ""] : ["complete", observed === "NaN" ? "" : observed];
          return [edges[i], edges[i + 1], ...state, ...figures.map((name) => s[name]?.[i])];
        }),
      })),
      ...(a.unavailable ?? []).map(({ labels }) => ({
        labels: { ...metric, ...labels },
        rows: [[iso(a.from), iso(a.to), "unavailable", "", ...figures.map(() => "")]],
      })),
    ];
  });
  return sheet(answers.map((a) => a.metric).join("+"), ["from", "to", "state", "value", ...figures], groups);
}

/**
 * Lays out expressions' values, one row a point that is or may be in the result. The value column is empty unless
 * the point is certain and exact. Estimates are left out, since a spreadsheet would not keep them apart.
 * @param {string} name
 * @param {Evaluation[]} evaluations
 */
export function evaluationsCsv(name, evaluations) {
  const figures = /** @type {const} */ (["lower", "upper", "missing", ...marksOf(evaluations[0])]);
  const groups = evaluations.flatMap(({ expr, times, series }) =>
    series.map((s) => ({
      labels: { ...(evaluations.length > 1 && { __expr__: expr }), ...s.labels },
      rows: times.flatMap((t, i) => {
        if (s.presence[i] === "absent") return [];
        const exact = s.presence[i] === "certain" && (s.value[i] !== "NaN" || s.lower[i] === "NaN");
        return [[iso(t), s.presence[i], exact ? s.value[i] : "", ...figures.map((name) => s[name]?.[i])]];
      }),
    })),
  );
  return sheet(name, ["time", "presence", "value", ...figures], groups);
}

/** @param {Availability} report */
export function availabilityCsv({ metric, from, to, groups }) {
  const columns = /** @type {const} */ ([
    "sources",
    "seconds",
    "reporting",
    "off",
    "lost",
    "unknown",
    "coverage",
    "may_fill",
    "given_up",
    "silent",
    "lower_rises",
    "upper_falls",
  ]);
  return sheet(
    `${metric}-availability`,
    ["from", "to", ...columns],
    groups.map((g) => ({ labels: g.labels, rows: [[iso(from), iso(to), ...columns.map((name) => g[name])]] })),
  );
}

/** @param {Sheet} sheet */
export function download({ name, parts }) {
  const href = URL.createObjectURL(new Blob(parts, { type: "text/csv" }));
  Object.assign(document.createElement("a"), { href, download: `${name}.csv` }).click();
  URL.revokeObjectURL(href);
}
