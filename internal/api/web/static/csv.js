// Answers as CSV files.

import { iso } from "./format.js";
import { edgesOf, timelineOf } from "./time.js";

/** @import { Answer, Sheet } from "./types.js" */

/**
 * Quotes text that users chose. An apostrophe goes before what a spreadsheet would run as a formula.
 * @param {string} value
 */
const text = (value) => `"${value.replace(/^(?=\s*[=+\-@]|[\t\r\n])/, "'").replaceAll('"', '""')}"`;

/**
 * Lays out groups' rows, each led by its group's labels.
 * @param {string} name of the file
 * @param {string[]} columns
 * @param {{labels: Record<string, string>, rows: unknown[][]}[]} groups
 * @returns {Sheet}
 */
function sheet(name, columns, groups) {
  const names = [...new Set(groups.flatMap(({ labels }) => Object.keys(labels)))];
  const parts = groups.map(({ labels, rows }) => {
    const group = names.map((label) => text(labels[label] ?? ""));
    return rows.map((row) => `${[...group, ...row]}\r\n`).join("");
  });
  return { name, parts: [`${[...names.map(text), ...columns]}\r\n`, ...parts] };
}

/**
 * Lays out answers, one row a cell. The value column is empty unless the cell is complete.
 * @param {Answer[]} answers with the same buckets
 */
export function answersCsv(answers) {
  const columns = /** @type {const} */ (["observed", "lower", "upper", "stored", "missing", "in_tail", "coverage"]);
  const figures = columns.filter((name) => name !== "coverage" || answers[0].then);
  const edges = edgesOf(timelineOf(answers[0])).map(iso);
  const groups = answers.flatMap((a) => {
    const metric = answers.length > 1 && { __name__: a.metric };
    return [
      ...a.series.map((s) => ({
        labels: { ...metric, ...s.labels },
        rows: s.observed.map((observed, i) => {
          const state = s.missing[i] > 0 ? ["incomplete", ""] : ["complete", observed === "NaN" ? "" : observed];
          return [edges[i], edges[i + 1], ...state, ...figures.map((name) => s[name]?.[i])];
        }),
      })),
      ...(a.unavailable ?? []).map(({ labels }) =>
        ({ labels: { ...metric, ...labels }, rows: [[iso(a.from), iso(a.to), "unavailable", "", ...figures.map(() => "")]] })),
    ];
  });
  return sheet(answers.map((a) => a.metric).join("+"), ["from", "to", "state", "value", ...figures], groups);
}

/** @param {Sheet} sheet */
export function download({ name, parts }) {
  const href = URL.createObjectURL(new Blob(parts, { type: "text/csv" }));
  Object.assign(document.createElement("a"), { href, download: `${name}.csv` }).click();
  URL.revokeObjectURL(href);
}
