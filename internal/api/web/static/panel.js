// A part of the page that loads by itself, shows its own errors and refreshes while live.

import { currentView, go } from "./address.js";
import { find, h, link, update } from "./dom.js";
import { Problem } from "./problem.js";
import { stopReading } from "./reader.js";

/** The shortest wait between refreshes. */
const refreshMs = 2000;
/** A slow panel waits this many times as long as it took, so an open page never loads a node. */
const restFactor = 5;
/** A refresh is late once it takes this much more than twice as long as the last. */
const graceMs = 3000;
const silentNode = "this node may be frozen or cut off, and any other node serves the same page";

function lighterQuestion() {
  const { ask, when } = currentView();
  const isInstant = ask === "now" || (ask === "expression" && when === "now");
  return isInstant ? "choose fewer machines" : "choose a shorter range or fewer machines";
}

/**
 * @typedef {object} Options
 * @property {() => string} [subject] names what a load would be about
 * @property {() => void} [onNewSubject] takes back whatever the panel claimed about the one before
 * @property {() => void} [onFailure] takes back whatever the panel claimed about the present
 * @property {() => void} [onOverdue] does so too, while a refresh is late
 * @property {boolean} [retries] whether it loads again after a failure, even if it is not live
 * @property {number} [answersWithin] seconds in which any node that runs answers the panel's request
 */

export class Panel {
  /** @type {Panel[]} */
  static #all = [];
  static #nodeIsSilent = false;

  static {
    // The clock is read, since timers stand still in a hidden tab and on a sleeping computer.
    const dimOverdue = () => Panel.#all.forEach((panel) => panel.#dimIfOverdue());
    setInterval(dimOverdue, 250);
    document.addEventListener("visibilitychange", dimOverdue);
  }

  #section;
  #error;
  #load;
  #options;
  /** @type {string | undefined} the subject of what is on show */
  #shown;
  #current = new AbortController();
  #timer = 0;
  #live = false;
  /** When what is on show should have been replaced, if the panel is live. */
  #due = Infinity;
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
    Panel.#all.push(this);
  }

  /** Abandons any load under way, and refreshes no more. */
  stop() {
    clearTimeout(this.#timer);
    this.#live = false;
    this.#current.abort();
  }

  /**
   * Abandons any load under way and starts another.
   * @param {boolean} live whether to go on refreshing
   */
  async refresh(live) {
    this.stop();
    const { signal } = (this.#current = new AbortController());
    const seconds = this.#options.answersWithin ?? 60;
    this.#live = live;
    const subject = this.#options.subject?.();
    if (subject !== this.#shown && !this.#section.classList.contains("stale")) this.#setStale(true);
    const deadline = AbortSignal.timeout(1000 * seconds);
    const began = performance.now();
    this.#section.ariaBusy = "true";
    let failure = "";
    let remedy;
    let silent = false;
    try {
      await this.#load(AbortSignal.any([signal, deadline]));
    } catch (error) {
      failure = error instanceof Error ? error.message : String(error);
      if (error instanceof Problem) remedy = error.remedy;
      silent = deadline.aborted || !(error instanceof Problem);
      if (deadline.aborted) {
        const isOfNode = this.#options.answersWithin || Panel.#nodeIsSilent;
        failure = `no answer in ${seconds} s; ${isOfNode ? silentNode : lighterQuestion()}`;
      }
    }
    if (signal.aborted) return;
    const took = performance.now() - began;
    const rest = Math.min(1000 * seconds, Math.max(refreshMs, restFactor * took));
    this.#due = failure ? Infinity : Date.now() + rest + 2 * took + graceMs;
    this.#section.classList.remove("overdue");
    if (!failure) {
      this.#shown = subject;
      this.#setStale(false);
    }
    this.#showError(failure, remedy);
    this.#section.ariaBusy = "false";
    if (live || (failure && this.#options.retries)) this.#schedule(rest);
    if (this.#options.answersWithin) this.#noteNode(silent);
  }

  /**
   * Has the other live panels dimmed while the node is silent, and loaded as soon as it is back.
   * @param {boolean} silent
   */
  #noteNode(silent) {
    const isBack = Panel.#nodeIsSilent && !silent;
    Panel.#nodeIsSilent = silent;
    for (const panel of Panel.#all.filter((other) => other !== this && other.#live)) {
      if (silent && panel.#error.hidden) panel.#showError(silentNode, undefined);
      else if (isBack) panel.refresh(true);
    }
  }

  #dimIfOverdue() {
    if (!this.#live || Date.now() < this.#due || this.#section.matches(".overdue, .stale, .failed")) return;
    this.#section.classList.add("overdue");
    this.#options.onOverdue?.();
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
    this.#timer = setTimeout(() => (document.hidden ? this.#schedule(refreshMs) : this.refresh(this.#live)), ms);
  }
}
