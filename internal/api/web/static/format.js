// Figures, times and labels as people read them.

import { parseDuration } from "./time.js";
import { instantsOf, wallTime } from "./zone.js";

/** @import { EvaluatedSeries, Figure } from "./types.js" */

/** @type {Intl.NumberFormatOptions} six digits, and all those before the point */
const digits = { maximumSignificantDigits: 6, maximumFractionDigits: 0, roundingPriority: "morePrecision" };
const whole = new Intl.NumberFormat("en");
const significant = new Intl.NumberFormat("en", digits);
const padded = new Intl.NumberFormat("en", { minimumSignificantDigits: 6, maximumSignificantDigits: 6 });
// Bounds round outward, so that what is shown still contains the true value.
const downward = new Intl.NumberFormat("en", { ...digits, roundingMode: "floor" });
const upward = new Intl.NumberFormat("en", { ...digits, roundingMode: "ceil" });
const rough = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const hundredths = new Intl.NumberFormat("en", { minimumFractionDigits: 2, maximumFractionDigits: 2, roundingMode: "halfEven" });
const percent = new Intl.NumberFormat("en", { style: "percent", maximumFractionDigits: 2, roundingMode: "floor" });

/**
 * Writes a figure. One that only rounds to a whole number keeps its zeros.
 * @param {Figure} v
 */
export function figure(v) {
  const n = Number(v);
  const text = significant.format(n);
  return Number.isInteger(n) || text.includes(".") || !(Math.abs(n) < 1e5) ? text : padded.format(n);
}

/**
 * @param {Figure} lower
 * @param {Figure} upper
 */
export const bounds = (lower, upper) =>
  lower === "NaN" ? "no value" : `between ${downward.format(Number(lower))} and ${upward.format(Number(upper))}`;

/** @param {Figure} v */
export const roughly = (v) => rough.format(Number(v));

/** @param {Figure} v */
export const atLeast = (v) => (v === 0 ? "0" : v === "Infinity" ? "∞" : `at least ${downward.format(Number(v))}`);

/**
 * Writes a share. Only none reads 0%, and only all reads 100%.
 * @param {Figure} v
 */
export function share(v) {
  const n = Number(v);
  if (n === 0 || n === 1) return `${100 * n}%`;
  // As the commands do, this rounds the exact binary value, and not its shortest decimal.
  const exactly = /** @type {`${number}`} */ ((100 * n).toFixed(80));
  return n < 0.0001 ? "<0.01%" : n > 0.9999 ? ">99.99%" : `${hundredths.format(exactly)}%`;
}

/**
 * Writes how old something is, rounded up to a second.
 * @param {string | undefined} duration
 */
export const age = (duration) => `${count(duration ? Math.ceil(parseDuration(duration) / 1000) : 0)}\u00a0s`;

/**
 * Says what is known of the value of an expression's point, if it is in the result.
 * @param {EvaluatedSeries} s
 * @param {number} i
 */
export function point(s, i) {
  if (s.value[i] !== "NaN") return `${figure(s.value[i])}, exact`;
  return s.lower[i] === "NaN" ? "not a number" : bounds(s.lower[i], s.upper[i]);
}

/** @param {number} n */
export const count = (n) => whole.format(n);

/**
 * @param {number} n
 * @param {string} noun
 */
export const counted = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

/** @param {number} ms */
export const iso = (ms) => new Date(ms).toISOString().replace(".000Z", "Z");

/**
 * Writes a time as the view's zone has it, in a form that the time fields read. One that its clocks show twice
 * is written in UTC, with a Z.
 * @param {number} ms
 */
export function time(ms) {
  const wall = wallTime(ms);
  return instantsOf(wall).length > 1
    ? iso(ms).replace("T", " ")
    : iso(wall)
        .replace("T", " ")
        .replace(/(:00)?Z$/, "");
}

/**
 * Writes a range, with the date once if both ends share it.
 * @param {number} from
 * @param {number} to
 */
export function range(from, to) {
  const inZone = [time(from), time(to)];
  // If one end must be in UTC, so is the other.
  const [a, b] = inZone.some((end) => end.endsWith("Z")) ? [from, to].map((t) => iso(t).replace("T", " ")) : inZone;
  return `${a} to ${a.slice(0, 11) === b.slice(0, 11) ? b.slice(11) : b}`;
}

/**
 * Names a group.
 * @param {Record<string, string>} labels
 * @param {string} only the name of a group without labels
 */
export function group(labels, only = "all machines") {
  return (
    Object.entries(labels)
      .map(([name, value]) => {
        if (name === "__unseen__") return "any unseen series";
        return value === "__unseen__" ? `any unseen ${name}` : value || `no ${name}`;
      })
      .join(" · ") || only
  );
}

/**
 * Returns the function that names a series of an expression. A name says which labels its series lacks, or a part would pass
 * for the whole.
 * @param {EvaluatedSeries[]} all
 * @param {string[]} by the labels that the question groups by, which no series may have
 */
export function seriesNamer(all, by) {
  const used = new Set([...by, ...all.flatMap((s) => Object.keys(s.labels))]);
  const names = [...used].filter((name) => name !== "__name__" && name !== "__unseen__");
  const lacking = Object.fromEntries(names.map((name) => [name, ""]));
  return (/** @type {EvaluatedSeries} */ { labels }) => {
    const entries = Object.entries(labels.__unseen__ ? labels : { ...lacking, ...labels }); // an unseen series may have any
    return group(Object.fromEntries(entries.sort(([a], [b]) => (a < b ? -1 : 1))), "the result");
  };
}

/**
 * Names the sites of an answer that is about some only, and the corrections that touch it.
 * @param {{ sites?: string[], corrections?: import("./types.js").Correction[] }} answer
 */
export function confinement({ sites, corrections = [] }) {
  const notes = sites ? [`Your token reads only these sites: ${sites.join(", ")}.`] : [];
  for (const { id, kind, machine, machines, reason, by } of corrections.slice(0, 3)) {
    const what = by ? "Replaced" : kind === "void" ? "Voided" : kind === "late" ? "Described late" : "Retracted";
    const others = machines > 1 ? ` and ${count(machines - 1)} more` : "";
    notes.push(`${what} by correction ${id}: some time of ${machine}${others}${reason ? ` (${reason})` : ""}.`);
  }
  return corrections.length > 3 ? [...notes, "More corrections touch this answer."] : notes;
}

/**
 * Says how many readings are absent, by kind of hole.
 * @param {number} missing
 * @param {number} [inTail] unknown for an expression
 */
export function absent(missing, inTail) {
  if (missing === 0) return "none missing";
  if (inTail === undefined) return `up to ${count(missing)} missing`;
  const kinds = [];
  if (missing > inTail) kinds.push(`${count(missing - inTail)} in gaps`);
  if (inTail > 0) kinds.push(`${count(inTail)} in tails`);
  return `up to ${count(missing)} missing (${kinds.join(", ")})`;
}

/**
 * Adds to the description of an incomplete cell or point that it is within the question's tolerance, if it is.
 * @param {{missing: number[], good_enough?: boolean[]}} s
 * @param {number} i
 */
export const goodEnough = (s, i) => (s.missing[i] > 0 && s.good_enough?.[i] ? ", good enough" : "");

export const partial = "partial: other machines may have run";

/**
 * Describes one cell. An incomplete one leads with its bounds.
 * @param {import("./types.js").Series} s
 * @param {number} i
 */
export function cell(s, i) {
  const isObserved = s.observed[i] !== "NaN";
  const observed = isObserved ? figure(s.observed[i]) : "none";
  const counts = `${count(s.stored[i])} stored, ${absent(s.missing[i], s.in_tail[i])}`;
  if (s.partial) return [partial, `from stored readings only: ${observed}`];
  const valueless = s.stored[i] > 0 ? "no value, complete" : "no reading was taken";
  if (s.missing[i] === 0) return [isObserved ? `${observed}, complete` : valueless, counts];
  const coverage = s.coverage ? [`coverage ${percent.format(s.coverage[i])}`] : [];
  const range = bounds(s.lower[i], s.upper[i]) + goodEnough(s, i);
  return [range, `from stored readings only: ${observed}`, counts, ...coverage];
}
