// The order of charts and of the heat map's rows.

/** @import { Series } from "./types.js" */

/** @param {number[]} counts */
const total = (counts) => counts.reduce((a, b) => a + b, 0);

/** @param {Series} s */
export const keyOf = (s) => JSON.stringify(Object.entries(s.labels).sort());

/**
 * Puts the least complete series first. Places then stay as they are until the question changes
 * or is submitted again, so that a series does not move away while someone watches its holes fill.
 */
export class Order {
  #question = "";
  /** @type {Map<string, number>} */
  #places = new Map();

  constructor() {
    addEventListener("submit", () => this.#places.clear());
  }

  /**
   * @param {Series[]} series
   * @param {string} question
   */
  arrange(series, question) {
    if (question !== this.#question) this.#places.clear();
    this.#question = question;
    const ranked = series.map((s) => {
      const missing = total(s.missing);
      return { s, key: keyOf(s), share: missing && missing / (missing + total(s.stored)) };
    });
    for (const { key } of ranked.sort((a, b) => b.share - a.share)) {
      if (!this.#places.has(key)) this.#places.set(key, this.#places.size);
    }
    return ranked.sort((a, b) => (this.#places.get(a.key) ?? 0) - (this.#places.get(b.key) ?? 0)).map(({ s }) => s);
  }
}
