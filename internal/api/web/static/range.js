// The range that the form's From, To and Step ask for.

import { metricsOf } from "./address.js";
import * as api from "./api.js";
import * as format from "./format.js";
import { hasCode, Problem } from "./problem.js";
import { floor, floorInZone, grain, isCalendar, parseDuration, parseTime, roundStep } from "./time.js";

/** Without a step, a range gets at most this many buckets. */
const autoBuckets = 180;
/** More buckets than this are refused by the node that draws them. */
const mostBuckets = 20_000;

/** @typedef {{from: string, to: string}} Spelled a range as the user wrote it */

/** @param {Spelled} range */
export const spell = ({ from, to }) => `from "${from}" to "${to}"`;

/**
 * Puts times in place of "settled" and such as "settled-1h". That is when all readings of the view's question were due.
 * @param {Spelled} range
 * @param {import("./address.js").View} view
 * @param {AbortSignal} signal
 * @returns {Promise<Spelled>}
 */
export async function settle({ from, to }, view, signal) {
  const word = /^settled(?=$|[+-])/;
  if (!word.test(from) && !word.test(to)) return { from, to };
  const { expr, match } = view;
  const subjects = view.ask === "expression" ? [{ expr }] : metricsOf(view).map((metric) => ({ metric, match }));
  const settled = Math.min(...(await Promise.all(subjects.map((subject) => api.settled(subject, signal)))));
  const fix = (/** @type {string} */ text) =>
    word.test(text) ? format.iso(parseTime(text.replace(word, "now"), settled)) : text;
  return { from: fix(from), to: fix(to) };
}

/**
 * Reads a range, and ends it at the present second: to the archive, every reading not yet taken is missing.
 * @param {Spelled} range
 */
export function pastRange(range) {
  const latest = floor(api.now() + 999, 1000);
  const [from, to] = [parseTime(range.from, latest), parseTime(range.to, latest)];
  const present = format.time(latest);
  if (from >= latest && (from < to || range.to === "now")) {
    throw new Problem(
      `The range ${spell(range)} is in the future, so it has no readings yet. It is now ${present}.`,
      "future",
    );
  }
  if (from >= to) throw new Error(`the range ${spell(range)} is empty; From must be before To`);
  if (to <= 0) throw new Error(`the range ${spell(range)} ends before 1970, where the archive's time begins`);
  const notes = to > latest ? [`"${range.to}" is in the future, so the range ends now, at ${present}.`] : [];
  return { from: Math.max(from, 0), to: Math.min(to, latest), latest, notes };
}

/**
 * Cuts a range into buckets. Nothing that was asked for, and has happened, is left out.
 * @param {Spelled & {step: string, tz: string}} view
 * @param {number} period a bucket shorter than this shows no more of a level, and only some of the machines' readings
 */
export function buckets(view, period) {
  let { from, to, latest, notes } = pastRange(view);
  const step = view.step || roundStep(Math.max((to - from) / autoBuckets, period));
  if (isCalendar(step, view.tz)) return { from, to, step, notes };
  const ms = parseDuration(step);
  const round = grain(to - from, ms);
  // Rounding to less than a chosen step would only add a sliver of a bucket.
  if (!view.step || round >= ms) {
    if (view.from.startsWith("now")) from = Math.max(0, floorInZone(from, round));
    if (view.to.startsWith("now")) to = Math.min(floorInZone(to + round - 1, round), latest);
  }
  if ((to - from) / ms > mostBuckets) {
    throw new Error(`a chart has at most ${format.count(mostBuckets)} buckets; choose a longer step, or none`);
  }
  return { from, to, step, notes };
}

/**
 * Puts a node's refusal of an expired range in the user's words. The node was sent milliseconds, and writes those.
 * @param {unknown} error
 * @param {Spelled} range
 */
export function respell(error, range) {
  if (!hasCode(error, "expired")) return error;
  const reason = error.message
    .replace(/ \(\d+ in Unix milliseconds\)/, "")
    .replace(/\b\d{12,13}\b/g, (ms) => format.time(Number(ms)));
  return new Problem(`the range ${spell(range)} cannot be answered: ${reason}`, error.code);
}
