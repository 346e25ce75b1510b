// One chart of one or more lines: the node draws it, and this module makes it readable.

import { currentView, go } from "./address.js";
import { draw } from "./api.js";
import { h, span, update } from "./dom.js";
import * as format from "./format.js";
import { Reader } from "./reader.js";
import { bucketAt, edgesOf } from "./time.js";

/** @import { Chart, Line, Plot } from "./types.js" */
/** @import { Cell } from "./reader.js" */

// The one string that becomes markup is a drawing, and drawings are made from numbers alone.
const drawings = globalThis.trustedTypes?.createPolicy("chart", { createHTML: (svg) => svg });

/**
 * Writes text after a sample of the colour of a chart's line.
 * @param {number} i
 * @param {string} text
 */
const keyed = (i, text) => h("span", {}, h("i", { className: `key hue hue${i}` }), text);

export class Figure {
  #caption = h("figcaption");
  #picture = h("div");
  #cursor = h("div", { className: "cursor", hidden: true });
  #plot = h("div", { className: "plot" }, this.#picture, this.#cursor);
  element = h("figure", {}, this.#caption, this.#plot);

  /** @type {Line[]} */
  #lines = [];
  /** @type {number[]} */
  #edges = [];
  /** @type {Plot["when"]} */
  #when = () => "";
  /** @type {Chart} */
  #chart = { svg: "", left: 0, right: 1 };

  #reader = new Reader(this.#plot, {
    size: () => ({ columns: this.#edges.length - 1, rows: Math.min(this.#lines.length, 1) }),
    locate: (event) => this.#locate(event),
    describe: (cell, since) => this.#describe(cell, since),
    mark: (cell, since) => {
      const [from, to] = this.#range(cell, since);
      return Object.assign(span(this.#cursor, this.#placeOf(from), this.#placeOf(to)), { hidden: false });
    },
    unmark: () => (this.#cursor.hidden = true),
    select: (cell, since) => {
      const [from, to] = this.#range(cell, since).map(format.time);
      go({ from, to, step: "" });
    },
  });

  /**
   * Has lines drawn at the figure's present size, and returns the function that shows them.
   * @param {Plot} plot
   * @param {Line[]} lines
   * @param {[number, number]} scale
   * @param {AbortSignal} signal
   */
  async prepare(plot, lines, scale, signal) {
    const [series, ...others] = lines.map((line) => line.drawn);
    const chart = await draw(
      {
        ...plot.timeline,
        tz: currentView().tz,
        scale,
        series,
        others,
        width: Math.max(this.#plot.clientWidth, 200),
        height: Math.max(this.#plot.clientHeight, 100),
      },
      signal,
    );
    return () => {
      const edges = edgesOf(plot.timeline);
      // A live range moves on, and the bucket that is being read moves with it.
      const { column } = this.#reader.cell;
      const shift = column < this.#edges.length ? bucketAt(edges, this.#edges[column]) - column : 0;
      [this.#lines, this.#edges, this.#when, this.#chart] = [lines, edges, plot.when, chart];
      this.element.classList.toggle("shared", others.length > 0);
      update(
        this.#caption,
        others.length > 0
          ? lines.map((line, i) => keyed(i, line.name))
          : [h("h3", {}, lines[0].name), h("span", { className: "note" }, lines[0].note)],
      );
      this.#plot.ariaLabel = `Chart of ${lines.map((line) => `${line.name}, ${line.note}`).join("; ")}`;
      this.#picture.innerHTML = drawings?.createHTML(chart.svg) ?? chart.svg;
      this.#reader.redrawn(shift);
    };
  }

  /** @param {PointerEvent} event */
  #locate(event) {
    const [box, edges, { left, right }] = [this.#plot.getBoundingClientRect(), this.#edges, this.#chart];
    const part = ((event.clientX - box.left) / box.width - left) / (right - left);
    return { column: bucketAt(edges, edges[0] + part * (edges[edges.length - 1] - edges[0])), row: 0 };
  }

  /**
   * Gives a time's place, as a fraction of the width.
   * @param {number} t
   */
  #placeOf(t) {
    const [edges, { left, right }] = [this.#edges, this.#chart];
    return left + ((t - edges[0]) / (edges[edges.length - 1] - edges[0])) * (right - left);
  }

  /**
   * @param {Cell} a
   * @param {Cell} b
   * @returns {[number, number]}
   */
  #range(a, b) {
    return [this.#edges[Math.min(a.column, b.column)], this.#edges[Math.max(a.column, b.column) + 1]];
  }

  /**
   * @param {Cell} cell
   * @param {Cell} since
   */
  #describe(cell, since) {
    if (cell.column !== since.column)
      return [format.range(...this.#range(cell, since)), "release, or press Enter, to zoom in"];
    const figures =
      this.#lines.length === 1
        ? this.#lines[0].cell(cell.column)
        : this.#lines.map((line, i) => keyed(i, `${line.name}: ${line.cell(cell.column)[0]}`));
    return [this.#when(cell.column), ...figures];
  }
}
