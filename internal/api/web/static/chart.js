// One series as a chart: the node draws it, and this module makes it answer to the pointer.

import { go } from "./address.js";
import { draw } from "./api.js";
import { h, hideTip, showTip, span } from "./dom.js";
import * as format from "./format.js";
import { bucket, parseDuration } from "./time.js";

/** @import { Answer, Chart, Series } from "./types.js" */

// The one string that becomes markup is a drawing, and drawings are made from numbers alone.
const drawings = globalThis.trustedTypes?.createPolicy("chart", { createHTML: (svg) => svg });

/** A drag of fewer pixels than this is a click. */
const shortestDrag = 6;

export class Figure {
  #title = h("h3");
  #note = h("span", { className: "note" });
  #picture = h("div");
  #cursor = h("div", { className: "cursor", hidden: true });
  #plot = h("div", { className: "plot", role: "img" }, this.#picture, this.#cursor);
  element = h("figure", {}, h("figcaption", {}, this.#title, this.#note), this.#plot);

  /** @type {{answer: Answer, series: Series, chart: Chart} | undefined} */
  #shown;
  /** @type {number | undefined} where a drag began */
  #pressed;

  constructor() {
    this.#plot.onpointerdown = (event) => {
      if (event.button !== 0) return;
      this.#pressed = event.clientX;
      this.#plot.setPointerCapture(event.pointerId);
    };
    this.#plot.onpointermove = (event) => this.#point(event);
    this.#plot.onpointerup = (event) => this.#release(event);
    this.#plot.onpointerleave = this.#plot.onpointercancel = () => {
      this.#pressed = undefined;
      this.#cursor.hidden = true;
      hideTip();
    };
  }

  /**
   * Has a series drawn at the figure's present size, and returns the function that shows it.
   * @param {Answer} answer
   * @param {Series} series
   * @param {AbortSignal} signal
   */
  async prepare(answer, series, signal) {
    const chart = await draw({
      from: answer.from, to: answer.to, step: parseDuration(answer.step), series: { ...series, labels: {}, coverage: undefined },
      width: Math.max(this.#plot.clientWidth, 200), height: Math.max(this.#plot.clientHeight, 100),
    }, signal);
    return () => {
      // Counts of missing readings do not add up: a hole counts in every bucket in which it may lie.
      const incomplete = series.missing.filter((n) => n > 0).length;
      this.#shown = { answer, series, chart };
      this.#title.textContent = format.group(series.labels);
      this.#note.textContent = incomplete
        ? `${format.count(incomplete)} of ${format.counted(series.missing.length, "bucket")} incomplete` : "complete";
      this.#plot.ariaLabel = `${answer.metric} of ${this.#title.textContent}: ${this.#note.textContent}`;
      this.#picture.innerHTML = drawings?.createHTML(chart.svg) ?? chart.svg;
    };
  }

  /**
   * Marks the buckets between where a drag began, if one did, and the pointer.
   * @param {PointerEvent} event
   * @returns {[number, number] | undefined} their range
   */
  #point(event) {
    if (!this.#shown) return;
    const { answer, series, chart } = this.#shown;
    const box = this.#plot.getBoundingClientRect();
    const length = answer.to - answer.from;
    const bucketAt = (/** @type {number} */ x) => {
      const part = ((x - box.left) / box.width - chart.left) / (chart.right - chart.left);
      return Math.max(0, Math.min(Math.floor((part * length) / parseDuration(answer.step)), series.stored.length - 1));
    };
    const placeOf = (/** @type {number} */ t) => chart.left + ((t - answer.from) / length) * (chart.right - chart.left);

    const [here, began] = [bucketAt(event.clientX), bucketAt(this.#pressed ?? event.clientX)];
    const [from, to] = [bucket(answer, Math.min(here, began))[0], bucket(answer, Math.max(here, began))[1]];
    span(this.#cursor, placeOf(from), placeOf(to)).hidden = false;
    showTip(event, [format.range(from, to), ...(here === began ? format.cell(series, here) : ["release to zoom in"])]);
    return [from, to];
  }

  /** @param {PointerEvent} event */
  #release(event) {
    const range = this.#point(event);
    const dragged = Math.abs(event.clientX - (this.#pressed ?? event.clientX)) >= shortestDrag;
    this.#pressed = undefined;
    if (!range || !dragged) return;
    hideTip();
    go({ from: format.time(range[0]), to: format.time(range[1]), step: "" });
  }
}
