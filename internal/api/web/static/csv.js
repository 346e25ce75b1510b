// An answer as a CSV file.

import { iso } from "./format.js";
import { bucket } from "./time.js";

/**
 * Quotes text that users chose. An apostrophe goes before what a spreadsheet would run as a formula.
 * @param {string} value
 */
const text = (value) => `"${value.replace(/^(?=\s*[=+\-@]|[\t\r\n])/, "'").replaceAll('"', '""')}"`;

/**
 * Saves an answer, one row a cell. The value column is empty unless the cell is complete.
 * @param {import("./types.js").Answer} answer
 */
export function download(answer) {
  const unavailable = answer.unavailable ?? [];
  const names = [...new Set([...answer.series, ...unavailable].flatMap((s) => Object.keys(s.labels)))];
  const groupOf = (/** @type {{labels: Record<string, string>}} */ s) => names.map((name) => text(s.labels[name] ?? ""));
  const columns = /** @type {const} */ (["observed", "lower", "upper", "stored", "missing", "in_tail", "coverage"]);
  const figures = columns.filter((name) => name !== "coverage" || answer.then);
  const times = (answer.series[0]?.stored ?? []).map((_, i) => bucket(answer, i).map(iso).join());

  const lines = [`${[...names.map(text), "from", "to", "state", "value", ...figures]}\r\n`];
  for (const s of answer.series) {
    const group = groupOf(s);
    lines.push(times.map((when, i) => {
      const state = s.missing[i] > 0 ? ["incomplete", ""] : ["complete", s.observed[i] === "NaN" ? "" : s.observed[i]];
      return `${[...group, when, ...state, ...figures.map((name) => s[name]?.[i])]}\r\n`;
    }).join(""));
  }
  for (const s of unavailable) {
    lines.push(`${[...groupOf(s), iso(answer.from), iso(answer.to), "unavailable", "", ...figures.map(() => "")]}\r\n`);
  }

  const href = URL.createObjectURL(new Blob(lines, { type: "text/csv" }));
  Object.assign(document.createElement("a"), { href, download: `${answer.metric}.csv` }).click();
  URL.revokeObjectURL(href);
}
