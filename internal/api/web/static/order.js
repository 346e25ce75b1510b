// The order of charts, of the heat map's rows and of sources.

import { query } from "./api.js";

/** @param {Record<string, string>} labels */
export const keyOf = (labels) => JSON.stringify(Object.entries(labels).sort());

/**
 * Gives, for a group of an answer, the share of its readings that may be missing. Buckets' counts do not add up, since
 * a hole counts in every bucket in which it may lie, so this asks again with one bucket.
 * @param {import("./types.js").Answer} answer
 * @param {import("./api.js").Asked} question
 * @param {AbortSignal} signal
 */
export async function missingShares(answer, question, signal) {
  const whole =
    answer.complete || answer.series.length < 2
      ? []
      : (await query({ ...question, step: "", then: "", over: question.over && "count" }, signal)).series;
  const shares = new Map(whole.map(({ labels, missing: [n], stored }) => [keyOf(labels), n && n / (n + stored[0])]));
  return (/** @type {Record<string, string>} */ labels) => shares.get(keyOf(labels)) ?? 0;
}

/**
 * Puts the highest rank first. Places then stay as they are until the question changes or is
 * submitted again, so that a series does not move away while someone watches its holes fill.
 */
export class Order {
  #question = "";
  /** @type {Map<string, number>} */
  #places = new Map();

  constructor() {
    addEventListener("submit", () => this.#places.clear());
  }

  /**
   * @template {{key: string, rank: number}} Item
   * @param {Item[]} items
   * @param {string} question
   */
  arrange(items, question) {
    if (question !== this.#question) this.#places.clear();
    this.#question = question;
    for (const { key } of items.toSorted((a, b) => b.rank - a.rank)) {
      if (!this.#places.has(key)) this.#places.set(key, this.#places.size);
    }
    return items.toSorted((a, b) => (this.#places.get(a.key) ?? 0) - (this.#places.get(b.key) ?? 0));
  }
}
