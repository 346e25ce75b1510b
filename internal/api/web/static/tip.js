// The box that gives the figures of whatever is being pointed at.

import { find, h, update } from "./dom.js";

const tip = find("#tip", HTMLElement);
const text = find(".text", HTMLElement, tip);
const steps = find(".steps", HTMLElement, tip);

// A press on the box leaves the focus with what it is about.
tip.addEventListener("mousedown", (event) => event.preventDefault());

/**
 * Shows lines beside a part of the page, or else under or above it.
 * @param {{left: number, right: number, top: number, bottom: number}} part
 * @param {(string | HTMLElement)[]} lines
 * @param {(by: number) => void} [step] adds buttons for the neighbours, since a finger is wider than a bucket.
 *   It is given 0 for Close.
 */
export function showTip(part, lines, step) {
  update(
    text,
    lines.map((line) => h("div", {}, line)),
  );
  steps.hidden = !step;
  for (const button of steps.querySelectorAll("button")) button.onclick = () => step?.(Number(button.value));
  tip.hidden = false;
  tip.style.left = "0"; // so that it is measured at its full width
  const room = document.documentElement.clientWidth;
  const beside = step
    ? undefined
    : [part.right + 16, part.left - 16 - tip.offsetWidth].find((x) => x >= 0 && x + tip.offsetWidth <= room);
  tip.style.left = `${beside ?? Math.max(0, Math.min(part.left - tip.offsetWidth / 2, room - tip.offsetWidth - 4))}px`;
  const lowest = innerHeight - tip.offsetHeight;
  const apart = part.bottom + 4 <= lowest ? part.bottom + 4 : part.top - 4 - tip.offsetHeight;
  const top = Math.max(0, Math.min(beside === undefined ? apart : part.top, lowest));
  tip.style.top = `${scrollY + top}px`;
}

export function hideTip() {
  tip.hidden = true;
}
