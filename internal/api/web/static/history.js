// The question about a range: one or more metrics, by group and bucket.

import { groupingOf, metricsOf, narrow } from "./address.js";
import * as api from "./api.js";
import { answersCsv } from "./csv.js";
import * as format from "./format.js";
import { keyOf, missingShares } from "./order.js";
import { hasCode } from "./problem.js";
import { buckets, settle, spell } from "./range.js";
import { edgesOf, parseDuration, timelineOf } from "./time.js";

/** @import { Answer, Line, Outcome, Series } from "./types.js" */

/** @type {Map<string, number>} */
const periods = new Map();

/**
 * @param {string} metric
 * @param {AbortSignal} signal
 */
async function periodOf(metric, signal) {
  const period = !periods.has(metric) && (await api.period(metric, signal));
  if (period) periods.set(metric, parseDuration(period));
  return periods.get(metric) ?? 0;
}

/**
 * @param {string} metric
 * @param {Series} s
 * @param {string} name
 * @param {number} rank
 * @returns {Line}
 */
function lineOf(metric, s, name, rank) {
  const { observed, lower, upper, stored, missing, in_tail } = s;
  // Counts of missing readings do not add up: a hole counts in every bucket in which it may lie.
  const incomplete = missing.filter((n) => n > 0).length;
  const tolerable = missing.filter((n, i) => n > 0 && s.good_enough?.[i]).length;
  /** @type {<const T>(value: T) => T[]} */
  const all = (value) => missing.map(() => value);
  const note = incomplete
    ? `${format.count(incomplete)} of ${format.counted(missing.length, "bucket")} incomplete` +
      (s.good_enough ? `, ${format.count(tolerable)} of those good enough` : "")
    : "complete";
  return {
    key: metric + keyOf(s.labels),
    rank,
    metric,
    name,
    note: s.partial ? format.partial : note,
    drawn: s.partial
      ? { observed, lower: all("-Infinity"), upper: all("Infinity"), stored, missing: all(1), in_tail: all(1) }
      : { observed, lower, upper, stored, missing, in_tail },
    cell: (i) => format.cell(s, i),
  };
}

/**
 * @param {Answer[]} answers
 * @param {(answer: Answer, labels: Record<string, string>) => string} nameOf
 * @returns {Pick<Outcome, "tone" | "verdict" | "totals">}
 */
function summarise(answers, nameOf) {
  const unavailable = answers.flatMap((a) => (a.unavailable ?? []).map(({ labels }) => nameOf(a, labels)));
  if (unavailable.length > 0) {
    const names = `${unavailable.slice(0, 20).join(", ")}${unavailable.length > 20 ? " and more" : ""}`;
    return {
      tone: "bad",
      verdict: "Partial",
      totals: `${format.counted(unavailable.length, "group")} unavailable: ${names}`,
    };
  }
  const [sources, stored, missing, inTail] = /** @type {const} */ ([
    "source_count",
    "stored",
    "missing",
    "in_tail",
  ]).map((name) => answers.reduce((sum, a) => sum + a[name], 0));
  const totals =
    `${format.counted(sources, "source")}, ${format.counted(stored, "reading")} stored, ` +
    format.absent(missing, inTail);
  if (answers.every((a) => a.complete)) return { tone: "good", verdict: "Complete", totals };
  return answers.every((a) => a.good_enough)
    ? { tone: "good", verdict: "Incomplete, but good enough", totals }
    : { tone: "warn", verdict: "Incomplete", totals };
}

/**
 * Tells whether nothing was read in an answer's range, and no earlier reading's hold reaches into it.
 * @param {Answer} a
 */
const isEmpty = (a) =>
  a.complete &&
  a.stored === 0 &&
  (Boolean(a.over) || a.series.every((s) => s.observed.every((v) => v === "NaN" || (v === 0 && a.across === "count"))));

/**
 * @param {import("./address.js").View} view
 * @param {AbortSignal} signal
 * @returns {Promise<Outcome>}
 */
export async function askHistory(view, signal) {
  const { match, then, over, across, tz, tolerance } = view;
  const [metrics, by] = [metricsOf(view), groupingOf(view)];
  // What only improves an answer must not keep a partial one from being shown.
  const optional = (/** @type {unknown} */ error) =>
    view.partial && hasCode(error, "unavailable") ? 0 : Promise.reject(error);
  const periods = view.step ? [] : await Promise.all(metrics.map((metric) => periodOf(metric, signal).catch(optional)));
  const settled = await settle(view, view, signal);
  const { notes, ...range } = buckets({ ...view, ...settled }, Math.max(0, ...periods));
  await api.checkLabels(metrics, match, by, signal).catch(optional);
  const question = { match, by, then, over, across, ...range, tz, detail: "summary", partial: view.partial && "true" };
  const answers = await Promise.all(metrics.map((metric) => api.query({ ...question, metric, tolerance }, signal)));
  notes.push(...new Set(answers.flatMap((a) => [...(a.warnings ?? []), ...format.confinement(a)])));
  if (answers.every(isEmpty)) {
    const totals =
      `There is no reading ${spell(view)}, and none is missing. ` +
      (answers.some((a) => a.corrections?.some((c) => c.kind !== "late"))
        ? "A correction touches the range."
        : "The range is before any data, or every machine was off or retired.");
    return { tone: "", verdict: "No data", totals, notes };
  }
  const lacksHolds = await Promise.all(
    answers.map(
      (a) => !over && a.in_tail > 0 && api.lacksHolds(narrow(match, "__name__", a.metric), range, signal).catch(optional),
    ),
  );
  const shares = await Promise.all(answers.map((a) => missingShares(a, { ...question, metric: a.metric }, signal)));

  const nameOf = (/** @type {Answer} */ a, /** @type {Record<string, string>} */ labels) =>
    (answers.length > 1 ? `${a.metric} · ` : "") + format.group(labels);
  const incomplete = answers.filter((a) => !a.complete);
  const whyOf = (/** @type {Answer} */ { metric, from, to }) => api.why({ metric, match, from, to });
  const [first] = answers;
  const timeline = timelineOf(first);
  const edges = edgesOf(timeline);
  return {
    ...summarise(answers, nameOf),
    notes,
    lacksHolds: lacksHolds.includes(true),
    asked:
      `${format.range(first.from, first.to)}, ` +
      (first.calendar ? `by calendar ${first.calendar}` : `in steps of ${first.step}`),
    plot: {
      timeline,
      when: (i) => format.range(edges[i], edges[i + 1]),
      lines: answers.flatMap((a, i) =>
        a.series.map((s) => lineOf(a.metric, s, nameOf(a, s.labels), shares[i](s.labels))),
      ),
    },
    csv: () => answersCsv(answers),
    why: incomplete.length > 0 ? () => Promise.all(incomplete.map(whyOf)) : undefined,
  };
}
