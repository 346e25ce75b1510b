// A part of the page that loads by itself, shows its own errors and refreshes while live.

import { find, hideTip } from "./dom.js";

/** The shortest wait between refreshes. */
const refreshMs = 2000;
/** A slow panel waits this many times as long as it took, so an open page never loads a node. */
const restFactor = 5;
const forQuestions = { seconds: 60, advice: "choose a shorter range or fewer machines" };

/**
 * @typedef {object} Options
 * @property {() => string} [subject] names what a load would be about
 * @property {() => void} [onNewSubject] takes back whatever the panel claimed about the one before
 * @property {() => void} [onFailure] takes back whatever the panel claimed about the present
 * @property {typeof forQuestions} [patience] how long a load may take, and what to say after that
 */

export class Panel {
  #section;
  #error;
  #load;
  #options;
  /** @type {string | undefined} the subject of what is on show */
  #shown;
  #current = new AbortController();
  #timer = 0;

  /**
   * @param {string} selector
   * @param {(signal: AbortSignal) => Promise<void>} load
   * @param {Options} options
   */
  constructor(selector, load, options = {}) {
    this.#section = find(selector, HTMLElement);
    this.#error = find(".error", HTMLElement, this.#section);
    this.#load = load;
    this.#options = options;
  }

  /**
   * Abandons any load under way and starts another.
   * @param {boolean} live whether to go on refreshing
   */
  async refresh(live) {
    clearTimeout(this.#timer);
    this.#current.abort();
    const { signal } = (this.#current = new AbortController());
    const { seconds, advice } = this.#options.patience ?? forQuestions;
    const subject = this.#options.subject?.();
    if (subject !== this.#shown && !this.#section.classList.contains("stale")) this.#setStale(true);
    const deadline = AbortSignal.timeout(1000 * seconds);
    const began = performance.now();
    this.#section.ariaBusy = "true";
    let failure = "";
    try {
      await this.#load(AbortSignal.any([signal, deadline]));
    } catch (error) {
      failure = error instanceof Error ? error.message : String(error);
      if (deadline.aborted) failure = `no answer in ${seconds} s; ${advice}`;
    }
    if (signal.aborted) return;
    if (!failure) {
      this.#shown = subject;
      this.#setStale(false);
    }
    this.#showError(failure);
    this.#section.ariaBusy = "false";
    if (live) this.#schedule(Math.min(1000 * seconds, Math.max(refreshMs, restFactor * (performance.now() - began))));
  }

  /**
   * Dims what was loaded for another subject and puts it out of the pointer's reach, or undoes that.
   * @param {boolean} stale
   */
  #setStale(stale) {
    this.#section.classList.toggle("stale", stale);
    for (const content of this.#section.querySelectorAll(".content")) content.toggleAttribute("inert", stale);
    if (!stale) return;
    hideTip();
    this.#options.onNewSubject?.();
  }

  /**
   * Shows a message and dims what the panel showed before. An empty message undoes that.
   * @param {string} message
   */
  #showError(message) {
    if (this.#error.textContent !== message) this.#error.textContent = message;
    this.#error.hidden = !message;
    this.#section.classList.toggle("failed", message !== "");
    if (message) this.#options.onFailure?.();
  }

  /** @param {number} ms */
  #schedule(ms) {
    this.#timer = setTimeout(() => (document.hidden ? this.#schedule(refreshMs) : this.refresh(true)), ms);
  }
}
