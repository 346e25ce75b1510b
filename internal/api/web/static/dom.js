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
  element.append(...children.flatMap((child) => (typeof child === "string" ? unbroken(child) : [child])));
  return element;
}

/**
 * Keeps each date in some text on one line. Browsers would break it at a hyphen.
 * @param {string} text
 * @returns {(Node | string)[]}
 */
function unbroken(text) {
  return text
    .split(/(\d{4}-\d\d-\d\d)/)
    .filter(Boolean)
    .map((part) =>
      /^\d{4}-\d\d-\d\d$/.test(part) ? Object.assign(document.createElement("time"), { textContent: part }) : part,
    );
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
 * @param {string} name tells it from the buttons near it, so that it keeps the focus through an update
 */
export function link(text, onclick, name = text) {
  return h("button", { type: "button", className: "link", name, onclick }, text);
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

/**
 * Makes a change within an element, and leaves the focus on what had it, or on the button of the same name.
 * @param {HTMLElement} parent
 * @param {() => void} change
 */
export function keepingFocus(parent, change) {
  const focused = document.activeElement;
  if (!(focused instanceof HTMLElement) || !parent.contains(focused)) return change();
  const name = focused.getAttribute("name");
  change();
  const heir = name === null ? focused : [...parent.querySelectorAll("button")].find((button) => button.name === name);
  // If that has gone, the next Tab at least starts from here.
  (heir?.isConnected ? heir : Object.assign(parent, { tabIndex: -1 })).focus({ preventScroll: true });
}

/**
 * Gives an element new children, by changing only what differs. The focus, selected text, a press under way
 * and how far a table is scrolled then outlast a live refresh.
 * @param {HTMLElement} parent
 * @param {Node[]} children
 */
export function update(parent, children) {
  keepingFocus(parent, () => patch(parent, children));
}

/**
 * @param {HTMLElement} parent
 * @param {Node[]} children
 */
function patch(parent, children) {
  const present = [...parent.childNodes];
  for (const extra of present.slice(children.length)) extra.remove();
  children.forEach((next, i) => {
    const old = present[i];
    if (!old) return parent.append(next);
    if (!(old instanceof HTMLElement && next instanceof HTMLElement && old.tagName === next.tagName)) {
      return old.isEqualNode(next) || old.replaceWith(next);
    }
    for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
    for (const { name, value } of next.attributes) {
      if (name === "style")
        old.style.cssText = value; // the page's policy forbids setting that attribute
      else if (old.getAttribute(name) !== value) old.setAttribute(name, value);
    }
    old.onclick = next.onclick;
    patch(old, [...next.childNodes]);
  });
}
