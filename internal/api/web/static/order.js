// The order of charts, of the heat map's rows and of sources.

/** @param {number[]} counts */
const total = (counts) => counts.reduce((a, b) => a + b, 0);

/** @param {Record<string, string>} labels */
export const keyOf = (labels) => JSON.stringify(Object.entries(labels).sort());

/**
 * Gives the share of a series' readings that may be missing.
 * @param {import("./types.js").Series} s
 */
export function missingShare(s) {
  const missing = total(s.missing);
  return missing && missing / (missing + total(s.stored));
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
