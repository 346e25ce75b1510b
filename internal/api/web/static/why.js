// The causes of an incomplete answer, which are asked for only when the reader wants them.

import { find, h, link, update } from "./dom.js";

/** @import { Why } from "./types.js" */

const place = find("#why", HTMLElement);

// The causes on show outlast a live refresh, but not a change of the question.
let shownFor = "";

/**
 * @param {Why} why
 * @param {boolean} named whether to name the metric
 */
const paragraphs = (why, named) =>
  why.causes.map((c) => {
    const more = c.machine_count - c.machines.length;
    return h(
      "p",
      { className: "note" },
      h("strong", {}, `${named ? `${why.metric} · ` : ""}${Math.round(100 * c.share)}%: ${c.what}.`),
      ` At ${c.sites.join(", ")}: ${c.machines.join(", ")}${more > 0 ? ` and ${more} more` : ""}.`,
      ` Who can act: ${c.who}. To do: ${c.mend}.`,
    );
  });

/**
 * Offers the causes of the answer to a question, if it has any.
 * @param {string} question
 * @param {(() => Promise<Why[]>) | undefined} ask
 */
export function offerWhy(question, ask) {
  if (ask && shownFor === question) return;
  shownFor = "";
  if (!ask) return update(place, []);
  const offer = () => h("p", { className: "note" }, link("Why is it incomplete?", show));
  const show = async () => {
    shownFor = question;
    const shown = await ask().then(
      (all) => all.flatMap((why) => paragraphs(why, all.length > 1)),
      (error) => [h("p", { className: "note" }, error.message)],
    );
    if (shownFor === question) update(place, [offer(), ...shown]);
  };
  update(place, [offer()]);
}
