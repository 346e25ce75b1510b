// Tables of groups, which list more rows on request.

import { currentView, go } from "./address.js";
import { h, link } from "./dom.js";
import { counted } from "./format.js";

const firstRows = 50;

/**
 * Makes a table whose first column names each row. On a narrow screen a row is a card, with a label on each figure.
 * @template Item
 * @param {Node | string} title
 * @param {string[]} columns
 * @param {Item[]} items
 * @param {(item: Item) => (Node | string)[]} cells
 */
export function table(title, columns, items, cells) {
  const wanted = Number(currentView().groups) || firstRows;
  const rows = items.slice(0, wanted).map((item) =>
    h(
      "tr",
      {},
      ...cells(item).map((cell, i) => {
        const element = h("td", { className: i === 0 ? "name" : "" }, cell);
        if (i > 0 && columns[i]) element.dataset.label = columns[i];
        return element;
      }),
    ),
  );
  const more = () => go({ groups: String(2 * wanted) }, "replaceState");
  return h(
    "div",
    { className: "report" },
    title && h("h3", {}, title),
    h("table", {}, h("tr", {}, ...columns.map((name) => h("th", { scope: "col" }, name))), ...rows),
    items.length > wanted ? link(counted(items.length - wanted, "more row"), more, `more ${columns[0]}`) : "",
  );
}
