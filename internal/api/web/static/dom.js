// Building and finding elements. Strings always become text, never markup.

/**
 * Makes an element.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<Omit<HTMLElementTagNameMap[Tag], "style">>} properties
 * @param {(Node | string)[]} children
 */
export function h(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/**
 * Finds an element that the page must have.
 * @template {HTMLElement} T
 * @param {string} selector
 * @param {new () => T} type
 * @param {ParentNode} within
 */
export function find(selector, type, within = document) {
  const element = within.querySelector(selector);
  if (!(element instanceof type)) throw new Error(`the page has no ${selector}`);
  return element;
}

/**
 * Makes a button that looks like a link.
 * @param {string} text
 * @param {() => void} onclick
 */
export function link(text, onclick) {
  return h("button", { type: "button", className: "link", onclick }, text);
}

/**
 * Makes a table row.
 * @param {"td" | "th"} tag
 * @param {(Node | string)[]} cells
 */
export function row(tag, ...cells) {
  return h("tr", {}, ...cells.map((cell) => h(tag, {}, cell)));
}

/**
 * Sets the text and the colour of a pill.
 * @param {HTMLElement} pill
 * @param {import("./types.js").Tone} tone
 * @param {string} text
 */
export function setPill(pill, tone, text) {
  pill.className = `pill ${tone}`;
  if (pill.textContent !== text) pill.textContent = text;
}

/**
 * Places an element over a part of its parent's width.
 * @template {HTMLElement} T
 * @param {T} element
 * @param {number} left a fraction of the width
 * @param {number} right likewise
 */
export function span(element, left, right) {
  element.style.left = `${100 * left}%`;
  element.style.width = `${100 * (right - left)}%`;
  return element;
}

const tip = find("#tip", HTMLElement);

/**
 * Shows lines of text beside the pointer.
 * @param {MouseEvent} at
 * @param {string[]} lines
 */
export function showTip(at, lines) {
  tip.replaceChildren(...lines.map((line) => h("div", {}, line)));
  tip.hidden = false;
  const beside = (/** @type {number} */ p, /** @type {number} */ size, /** @type {number} */ room) =>
    `${p + 16 + size < room ? p + 16 : Math.max(0, p - 16 - size)}px`;
  tip.style.left = beside(at.clientX, tip.offsetWidth, innerWidth);
  tip.style.top = beside(at.clientY, tip.offsetHeight, innerHeight);
}

export function hideTip() {
  tip.hidden = true;
}
