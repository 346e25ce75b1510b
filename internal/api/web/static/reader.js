// Makes the cells of a picture readable by mouse, by touch and by keyboard.

import { hideTip, showTip } from "./tip.js";

/** @typedef {{column: number, row: number}} Cell */

/**
 * @typedef {object} Picture
 * @property {() => {columns: number, rows: number}} size
 * @property {(event: PointerEvent) => Cell} locate finds the cell under the pointer
 * @property {(cell: Cell, since: Cell) => (string | HTMLElement)[]} describe since is where a selection began
 * @property {(cell: Cell, since: Cell) => HTMLElement} mark highlights those cells, and returns the highlight
 * @property {() => void} unmark
 * @property {(cell: Cell) => void} [open] is called for a click, a tap or Enter
 * @property {(cell: Cell, since: Cell) => void} [select] is called for a drag, or for Enter after Shift and arrows
 */

/** A drag of fewer pixels than this is a click. */
const shortestDrag = 6;

/** @type {Record<string, [number, number]>} how many columns and rows each key moves by */
const moves = {
  ArrowLeft: [-1, 0],
  ArrowRight: [1, 0],
  ArrowUp: [0, -1],
  ArrowDown: [0, 1],
  PageUp: [-10, 0],
  PageDown: [10, 0],
  Home: [-Infinity, 0],
  End: [Infinity, 0],
};

/** @type {Reader | undefined} the one that has the tip */
let active;

/** Ends whatever reading is under way. */
export const stopReading = () => active?.stop();

export class Reader {
  #element;
  #picture;
  /** @type {Cell} */
  #cell = { column: Infinity, row: 0 };
  /** @type {Cell | undefined} where a selection began */
  #since;
  /** @type {number | undefined} where a press began */
  #pressed;
  #touched = false;

  /**
   * @param {HTMLElement} element
   * @param {Picture} picture
   */
  constructor(element, picture) {
    this.#element = Object.assign(element, { tabIndex: 0, role: "slider", ariaValueMin: "0" });
    this.#picture = picture;
    element.classList.add("readable");
    element.onpointerdown = (event) => this.#press(event);
    element.onpointermove = (event) => this.#point(event);
    element.onpointerup = (event) => this.#release(event);
    // A finger leaves as it lifts, which is just when its owner can see the figures.
    element.onpointerleave = (event) => event.pointerType === "touch" || this.stop();
    element.onpointercancel = element.onblur = () => this.stop();
    element.onfocus = () => element.matches(":focus-visible") && this.#move(0, 0);
    element.onkeydown = (event) => this.#key(event);
  }

  /** The cell that was read last. It may lie outside the picture. */
  get cell() {
    return this.#cell;
  }

  /**
   * Shows the new figures of a picture that has been redrawn.
   * @param {number} shift how many columns its cells have moved to the right
   */
  redrawn(shift = 0) {
    for (const cell of new Set([this.#cell, this.#since])) if (cell) cell.column += shift;
    if (active === this) this.#show(this.#cell);
  }

  stop() {
    this.#pressed = this.#since = undefined;
    if (active !== this) return;
    active = undefined;
    this.#picture.unmark();
    hideTip();
  }

  /** @param {Cell} cell */
  #show(cell) {
    const { columns, rows } = this.#picture.size();
    if (columns * rows === 0) return this.stop();
    if (active !== this) stopReading();
    active = this;
    const within = (/** @type {Cell} */ { column, row }) => ({
      column: Math.max(0, Math.min(column, columns - 1)),
      row: Math.max(0, Math.min(row, rows - 1)),
    });
    this.#cell = within(cell);
    this.#since &&= within(this.#since);
    const lines = this.#picture.describe(this.#cell, this.#since ?? this.#cell);
    const mark = this.#picture.mark(this.#cell, this.#since ?? this.#cell);
    showTip(
      mark.getBoundingClientRect(),
      lines,
      this.#touched ? (by) => (by ? this.#move(by, 0) : this.stop()) : undefined,
    );
    Object.assign(this.#element, {
      ariaValueMax: columns - 1,
      ariaValueNow: this.#cell.column,
      ariaValueText: lines.map((line) => (typeof line === "string" ? line : line.textContent)).join("; "),
    });
    return mark;
  }

  /**
   * @param {number} columns
   * @param {number} rows
   */
  #move(columns, rows) {
    const column = Math.min(this.#cell.column, this.#picture.size().columns - 1) + columns;
    this.#show({ column, row: this.#cell.row + rows })?.scrollIntoView({ block: "nearest" });
    this.#show(this.#cell); // the tip follows the scroll
  }

  /** @param {PointerEvent} event */
  #press(event) {
    if (event.button !== 0) return;
    this.#point(event);
    this.#pressed = event.clientX;
    this.#element.setPointerCapture(event.pointerId);
    // A finger that slides reads the cells that it passes, and selects none.
    this.#since = this.#picture.select && !this.#touched ? this.#cell : undefined;
  }

  /** @param {PointerEvent} event */
  #point(event) {
    this.#touched = event.pointerType === "touch";
    if (this.#picture.size().rows > 0) this.#show(this.#picture.locate(event));
  }

  /** @param {PointerEvent} event */
  #release(event) {
    if (this.#pressed === undefined) return;
    if (this.#touched) this.#element.focus({ preventScroll: true }); // so that a tap elsewhere ends the reading
    this.#point(event);
    const dragged = Math.abs(event.clientX - this.#pressed) >= shortestDrag;
    const since = this.#since;
    this.#pressed = this.#since = undefined;
    if (active !== this) return;
    if (!dragged) this.#picture.open?.(this.#cell);
    else if (since) this.#picture.select?.(this.#cell, since);
  }

  /** @param {KeyboardEvent} event */
  #key(event) {
    if (event.altKey || event.ctrlKey || event.metaKey) return;
    this.#touched = false;
    if (event.key === "Escape") this.stop();
    if (event.key === "Enter" && active === this) {
      if (this.#since) this.#picture.select?.(this.#cell, this.#since);
      else this.#picture.open?.(this.#cell);
    }
    const move = moves[event.key];
    if (!move) return;
    event.preventDefault();
    this.#since = event.shiftKey && this.#picture.select ? (this.#since ?? this.#cell) : undefined;
    this.#move(...move);
  }
}
