// Requests to the node that served the page.

import { Problem } from "./problem.js";
import { askForToken, token } from "./token.js";
import { noZone } from "./zone.js";

/** @import { Answer, Availability, Chart, ChartRequest, Cluster, Evaluation, Why } from "./types.js" */

// Ranges that end now follow the node's clock, to the second, when the browser's is far from it.
let clockError = 0;

export const now = () => Date.now() - clockError;

/**
 * @param {string} path
 * @param {RequestInit} init
 * @returns {Promise<any>}
 */
async function request(path, init = {}) {
  const headers = new Headers(init.headers);
  const shown = token();
  if (shown) headers.set("Authorization", `Bearer ${shown}`);
  const sent = Date.now();
  const response = await fetch(path, { ...init, headers, cache: "no-store" }).catch((cause) => {
    throw new Error("this node does not answer; it may be down, and any other node serves the same page", { cause });
  });
  const stamped = Date.parse(response.headers.get("Date") ?? "");
  if (stamped) clockError = stamped < sent - 2000 || stamped > Date.now() + 2000 ? Date.now() - stamped : 0;
  if (response.ok) return response.json();
  if (response.status === 401 && shown === token()) askForToken();
  const body = await response.json().catch(() => null);
  const message = body?.error?.message ?? body?.error ?? `the node answered ${response.status} ${response.statusText}`;
  throw new Problem(message, body?.error?.code ?? body?.errorType ?? "");
}

/** @type {Set<string>} */
const knownZones = new Set();

/**
 * Must come before any time is read or written. It fails if the node knows no such zone, and learns the node's clock.
 * @param {string} tz
 * @param {AbortSignal} signal
 */
export async function checkClocks(tz, signal) {
  if (!knownZones.has(tz) && !(await request(`ui/zone?${new URLSearchParams({ tz })}`, { signal }))) throw noZone(tz);
  knownZones.add(tz);
}

/** @typedef {Record<string, string | number>} Asked a question's parameters, of which the empty ones are left out */

/** @param {Asked} parameters */
const encode = (parameters) =>
  new URLSearchParams(
    Object.entries(parameters).flatMap(([name, value]) => (value === "" ? [] : [[name, String(value)]])),
  );

/**
 * Asks for figures, and marks the series that may lack machines.
 * @param {Asked} parameters
 * @param {AbortSignal} signal
 */
export async function query(parameters, signal) {
  /** @type {Answer} */
  const answer = await request(`v1/query?${encode(parameters)}`, { signal });
  for (const s of answer.series) {
    s.partial = answer.unavailable?.some(({ labels }) =>
      Object.entries(labels).every(([name, value]) => [undefined, value, "__unseen__"].includes(s.labels[name])),
    );
  }
  return answer;
}

/** @type {(parameters: Asked, signal: AbortSignal) => Promise<Evaluation>} */
export const evaluate = (parameters, signal) =>
  request("v1/eval", { method: "POST", body: encode(parameters), signal });

/** @type {(parameters: Asked, signal: AbortSignal) => Promise<Evaluation>} */
export const present = (parameters, signal) => request(`v1/now?${encode(parameters)}`, { signal });

/** @type {(parameters: Asked, signal: AbortSignal) => Promise<number>} */
export const settled = async (parameters, signal) =>
  (await request("v1/settled", { method: "POST", body: encode(parameters), signal })).settled;

/** @type {(parameters: Asked, signal: AbortSignal) => Promise<Availability>} */
export const availability = (parameters, signal) => request(`v1/availability?${encode(parameters)}`, { signal });

/** @type {(parameters: Asked) => Promise<Why>} */
export const why = (parameters) => request(`v1/why?${encode(parameters)}`);

/**
 * Fails if a question names a label that no machine has, unless its metric has series.
 * @param {string[]} metrics
 * @param {string} match
 * @param {string} by
 * @param {AbortSignal} signal
 */
export async function checkLabels(metrics, match, by, signal) {
  if (!match && !by) return;
  await Promise.all(
    metrics.map((metric) => request(`v1/labels?${new URLSearchParams({ metric, match, by })}`, { signal })),
  );
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<Cluster>}
 */
export const cluster = (signal) => request("v1/cluster", { signal });

/**
 * @param {ChartRequest} what
 * @param {AbortSignal} signal
 * @returns {Promise<Chart>}
 */
export const draw = (what, signal) =>
  request("ui/charts", {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(what),
    signal,
  });

/** @returns {Promise<string[]>} */
export const metrics = async () => (await request("api/v1/label/__name__/values")).data;

/** @returns {Promise<string[]>} */
export const labels = async () => (await request("v1/labels")).labels;

/**
 * Tells whether any source of a selector, in a range, declares no hold.
 * @param {string} selector
 * @param {{from: number, to: number}} range
 * @param {AbortSignal} signal
 */
export async function lacksHolds(selector, { from, to }, signal) {
  const body = new URLSearchParams({ "match[]": selector, start: String(from / 1000), end: String((to - 1) / 1000) });
  return (await request("api/v1/label/__hold__/values", { method: "POST", body, signal })).data.includes("none");
}

/**
 * Gives the longest period at which a metric is declared, or undefined for an unknown metric.
 * @param {string} metric
 * @param {AbortSignal} signal
 * @returns {Promise<string | undefined>}
 */
export async function period(metric, signal) {
  const { data } = await request(`api/v1/metadata?${new URLSearchParams({ metric })}`, { signal });
  return Object.values(data)[0]?.[0].period;
}
