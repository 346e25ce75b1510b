// A part of the page that loads by itself, shows its own errors and refreshes while live.

import { go } from "./address.js";
import { find, h, link, update } from "./dom.js";
import { Problem } from "./problem.js";
import { stopReading } from "./reader.js";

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
  /** @type {Element | null} what had the focus when the panel was dimmed */
  #focused = null;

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

  /** Abandons any load under way, and refreshes no more. */
  stop() {
    clearTimeout(this.#timer);
    this.#current.abort();
  }

  /**
   * Abandons any load under way and starts another.
   * @param {boolean} live whether to go on refreshing
   */
  async refresh(live) {
    this.stop();
    const { signal } = (this.#current = new AbortController());
    const { seconds, advice } = this.#options.patience ?? forQuestions;
    const subject = this.#options.subject?.();
    if (subject !== this.#shown && !this.#section.classList.contains("stale")) this.#setStale(true);
    const deadline = AbortSignal.timeout(1000 * seconds);
    const began = performance.now();
    this.#section.ariaBusy = "true";
    let failure = "";
    let remedy;
    try {
      await this.#load(AbortSignal.any([signal, deadline]));
    } catch (error) {
      failure = error instanceof Error ? error.message : String(error);
      if (error instanceof Problem) remedy = error.remedy;
      if (deadline.aborted) failure = `no answer in ${seconds} s; ${advice}`;
    }
    if (signal.aborted) return;
    if (!failure) {
      this.#shown = subject;
      this.#setStale(false);
    }
    this.#showError(failure, remedy);
    this.#section.ariaBusy = "false";
    if (live) this.#schedule(Math.min(1000 * seconds, Math.max(refreshMs, restFactor * (performance.now() - began))));
  }

  /**
   * Dims what was loaded for another subject and puts it out of the pointer's reach, or undoes that.
   * @param {boolean} stale
   */
  #setStale(stale) {
    this.#section.classList.toggle("stale", stale);
    if (stale && this.#section.contains(document.activeElement)) this.#focused = document.activeElement;
    for (const content of this.#section.querySelectorAll(".content")) content.toggleAttribute("inert", stale);
    if (stale) {
      stopReading();
      this.#options.onNewSubject?.();
      return;
    }
    // What is inert loses the focus.
    if (this.#focused instanceof HTMLElement && document.activeElement === document.body)
      this.#focused.focus({ preventScroll: true });
    this.#focused = null;
  }

  /**
   * Shows a message and dims what the panel showed before. An empty message undoes that.
   * @param {string} message
   * @param {Problem["remedy"]} remedy
   */
  #showError(message, remedy) {
    update(this.#error, [h("span", {}, message), ...(remedy ? [link(remedy.text, () => go(remedy.changes))] : [])]);
    this.#error.hidden = !message;
    this.#section.classList.toggle("failed", message !== "");
    if (message) this.#options.onFailure?.();
  }

  /** @param {number} ms */
  #schedule(ms) {
    this.#timer = setTimeout(() => (document.hidden ? this.#schedule(refreshMs) : this.refresh(true)), ms);
  }
}
