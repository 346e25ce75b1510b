// Why a panel has nothing to show.

/** A refusal by the node, or a mistake in the question. */
export class Problem extends Error {
  /**
   * @param {string} message
   * @param {string} code that of the API's error
   * @param {{text: string, changes: Partial<import("./address.js").View>}} [remedy] a change of the view to offer
   */
  constructor(message, code, remedy) {
    super(message);
    this.code = code;
    this.remedy = remedy;
  }
}

/**
 * @param {unknown} error
 * @param {string} code
 * @returns {error is Problem}
 */
export const hasCode = (error, code) => error instanceof Problem && error.code === code;
