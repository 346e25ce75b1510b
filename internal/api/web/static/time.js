// Durations, ranges and buckets.

import { dayStart, instantsOf, wallTime } from "./zone.js";

/** @import { Answer, Timeline } from "./types.js" */

/** @type {Record<string, number>} */
const units = { y: 31536e6, w: 6048e5, d: 864e5, h: 36e5, m: 6e4, s: 1e3, ms: 1 };

export const hour = units.h;
export const day = units.d;

/**
 * Reads a duration such as 1h30m.
 * @param {string} text
 */
export function parseDuration(text) {
  let ms = 0;
  const rest = text.replace(/(\d+)(ms|[smhdwy])/g, (_, n, unit) => ((ms += Number(n) * units[unit]), ""));
  if (rest !== "" || ms === 0) throw new Error(`"${text}" is not a duration; write one such as 30s, 1h30m or 7d`);
  return ms;
}

/**
 * Reads a time: now, now-7d, Unix milliseconds, a month, or a date with an optional time. Those are in the
 * view's zone unless they give an offset.
 * @param {string} text
 * @param {number} now
 */
export function parseTime(text, now) {
  if (text === "now") return now;
  if (text.startsWith("now-")) return now - parseDuration(text.slice(4));
  if (text.startsWith("now+")) return now + parseDuration(text.slice(4));
  if (/^\d+$/.test(text)) {
    // As milliseconds, a year, a count of seconds or a date such as 20270105 would lie in the 1970s or the 2600s.
    if (text === "0" || (Number(text) >= 1e11 && !/^(19|20)\d\d[01]\d[0-3]\d(\d{4}|\d{6})$/.test(text)))
      return Number(text);
    throw new Error(`"${text}" is not a time; a number is Unix milliseconds, so write a date as 2027-01-05`);
  }
  const parts = /^(\d{4}-\d\d-\d\d)(?:[T ]([\d:.]+)(Z|[+-]\d\d:\d\d)?)?$/.exec(text.replace(/^\d{4}-\d\d$/, "$&-01"));
  // Date.parse takes 30 February for 2 March, so the date must survive a round trip.
  const real = parts && new Date(parts[1]).toJSON()?.startsWith(parts[1]);
  const ms = real ? Date.parse(`${parts[1]}T${parts[2] ?? "00:00"}${parts[3] ?? "Z"}`) : NaN;
  if (Number.isNaN(ms))
    throw new Error(`"${text}" is not a time; write now, now-7d, settled, 2027-01-05 14:00 or Unix milliseconds`);
  if (parts?.[3]) return ms;
  if (!parts?.[2]) return dayStart(ms);
  const instants = instantsOf(ms);
  if (instants.length === 1) return instants[0];
  throw new Error(
    `the clocks change around "${text}", and ${instants.length ? "show it twice" : "skip it"}; ` +
      "add an offset, such as +01:00",
  );
}

/**
 * @param {number} ms
 * @param {number} step
 */
export const floor = (ms, step) => Math.floor(ms / step) * step;

/**
 * Is floor by the clocks of the view's zone.
 * @param {number} ms
 * @param {number} step
 */
export const floorInZone = (ms, step) => ms - (wallTime(ms) - floor(wallTime(ms), step));

const roundSteps = "1s 2s 5s 10s 15s 30s 1m 2m 5m 10m 15m 30m 1h 2h 3h 6h 12h 1d 2d 7d".split(" ");

/**
 * Chooses the shortest round step of at least the given length.
 * @param {number} least
 */
export function roundStep(least) {
  return roundSteps.find((step) => parseDuration(step) >= least) ?? `${Math.ceil(least / day)}d`;
}

/**
 * Chooses the round duration to which the relative ends of a range move outward, so that buckets
 * stay put between refreshes: the step if that adds at most a 24th, and never over a day, which
 * is how much more than its retention an archive keeps.
 * @param {number} length of the range
 * @param {number} step
 */
export function grain(length, step) {
  const most = Math.min(length / 24, day);
  return step <= most ? step : (roundSteps.map(parseDuration).findLast((ms) => ms <= most) ?? 1);
}

/**
 * Tells whether a step follows the calendar. Without a zone, 1d, 1w and 1y are fixed durations.
 * @param {string} step
 * @param {string} zone
 */
export const isCalendar = (step, zone) =>
  /^(day|week|month|year|\d+mo)$/.test(step) || (zone !== "" && /^\d+[dwy]$/.test(step));

/**
 * @param {Answer} answer
 * @returns {Timeline}
 */
export const timelineOf = ({ from, to, step = "", edges }) =>
  edges ? { from, to, edges } : { from, to, step: parseDuration(step) };

/**
 * Lists when each bucket begins, and then when the last one ends.
 * @param {Timeline} timeline
 */
export const edgesOf = ({ from, to, step = 1, edges }) =>
  edges ?? [...Array.from({ length: Math.ceil((to - from) / step) }, (_, i) => from + i * step), to];

/**
 * Finds the bucket that holds a time, or the nearest.
 * @param {number[]} edges
 * @param {number} t
 */
export const bucketAt = (edges, t) =>
  Math.max(
    0,
    Math.min(
      edges.findLastIndex((edge) => edge <= t),
      edges.length - 2,
    ),
  );
