// The clocks of the view's time zone. A wall time is what they show, as milliseconds of that time in UTC.

import { currentView } from "./address.js";

const day = 864e5;

/** @type {Map<string, Intl.DateTimeFormat>} */
const clocks = new Map();

/**
 * @param {string} name
 * @param {unknown} [cause]
 */
export const noZone = (name, cause) =>
  new Error(`"${name}" is no time zone; give a name such as Europe/London, or none for UTC`, { cause });

/** @param {string} timeZone */
function clockOf(timeZone) {
  try {
    const clock = clocks.get(timeZone) ?? new Intl.DateTimeFormat("en", { timeZone, timeZoneName: "longOffset" });
    clocks.set(timeZone, clock);
    return clock;
  } catch (cause) {
    throw noZone(timeZone, cause);
  }
}

/**
 * Gives the wall time of an instant.
 * @param {number} ms
 */
export function wallTime(ms) {
  const { tz } = currentView();
  const offset = tz && /GMT([+-])(\d\d):(\d\d)/.exec(clockOf(tz).format(ms));
  return offset ? ms + Number(`${offset[1]}6e4`) * (60 * Number(offset[2]) + Number(offset[3])) : ms;
}

/**
 * Gives the instants of a wall time, in order: one, or two if the clocks are put back over it, or none if they skip it.
 * @param {number} wall
 */
export function instantsOf(wall) {
  const candidates = new Set([wall - day, wall + day].map((near) => wall - (wallTime(near) - near)));
  return [...candidates].filter((ms) => wallTime(ms) === wall);
}

/**
 * Gives the first instant of a date, which is not at midnight if the clocks skip that.
 * @param {number} midnight a wall time
 */
export const dayStart = (midnight) =>
  instantsOf(midnight)[0] ?? midnight - (wallTime(midnight - day) - (midnight - day));
