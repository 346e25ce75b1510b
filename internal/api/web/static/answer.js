// The answer to the form's question: its verdict, its totals, and its charts or tables.

import { currentView, go, metricsOf, questionOf, spellMetric } from "./address.js";
import { checkClocks } from "./api.js";
import { askAvailability } from "./availability.js";
import { download } from "./csv.js";
import { find, h, setPill, update } from "./dom.js";
import { askExpression, askNow } from "./expression.js";
import * as format from "./format.js";
import { prepareCharts } from "./gallery.js";
import { askHistory } from "./history.js";
import { Panel } from "./panel.js";
import { hasCode, Problem } from "./problem.js";
import { respell } from "./range.js";
import { offerWhy } from "./why.js";

/** @import { View } from "./address.js" */
/** @import { Outcome } from "./types.js" */

/** @type {Record<string, (view: View, signal: AbortSignal) => Promise<Outcome>>} */
const questions = { history: askHistory, now: askNow, expression: askExpression, availability: askAvailability };

const moreCharts = 24;

const verdict = find("#verdict", HTMLElement);
const totals = find("#totals", HTMLElement);
const legend = find("#legend", HTMLElement);
const more = find("#more-charts", HTMLButtonElement);
const csv = find("#csv", HTMLButtonElement);

/**
 * Adds, to the refusal of a misspelt metric, the offer to ask about the one that the node names.
 * @param {unknown} error
 * @param {View} view
 */
function offerNearest(error, view) {
  if (!hasCode(error, "no_match")) return error;
  if (view.ask !== "expression" && view.metric.includes("{"))
    return new Problem(`${error.message}. Metric takes only names, and the part in braces belongs in Match`, error.code);
  const quoted = /the metric (".*"): the nearest is (".*")$/.exec(error.message);
  if (!quoted || /\\[^"\\]/.test(error.message)) return error; // Go's other escapes are not JSON's
  const [wrong, nearest] = quoted.slice(1).map((name) => JSON.parse(name));
  const text = `Ask about ${nearest}`;
  if (view.ask === "expression") {
    const around = view.expr.split(wrong); // if the name stands twice, one of them may be something else
    return around.length === 2
      ? new Problem(error.message, error.code, { text, changes: { expr: around.join(nearest) } })
      : error;
  }
  const metric = metricsOf(view)
    .map((name) => spellMetric(name === wrong ? nearest : name))
    .join(", ");
  return new Problem(error.message, error.code, { text, changes: { metric } });
}

/**
 * @param {View} view
 * @param {AbortSignal} signal
 * @returns {Promise<Outcome>}
 */
async function ask(view, signal) {
  if (!Object.hasOwn(questions, view.ask)) throw new Error(`"${view.ask}" is no kind of question; choose one above`);
  try {
    await checkClocks(view.tz, signal);
    return await questions[view.ask](view, signal);
  } catch (error) {
    if (hasCode(error, "future")) return { tone: "", verdict: "In the future", totals: error.message };
    throw respell(offerNearest(error, view), view);
  }
}

/** @param {AbortSignal} signal */
async function load(signal) {
  const view = currentView();
  const outcome = await ask(view, signal);
  const charts = await prepareCharts(outcome.plot, view, questionOf(view), signal);

  setPill(verdict, outcome.tone, outcome.verdict);
  update(totals, [h("span", {}, outcome.totals)]);
  update(
    find("#notes", HTMLElement),
    (outcome.notes ?? []).map((note) => h("p", { className: "note" }, note)),
  );
  offerWhy(questionOf(view), outcome.why);
  update(find("#tables", HTMLElement), outcome.tables ?? []);
  update(find("#asked", HTMLElement), [h("span", {}, outcome.asked ?? "")]);
  find("#no-hold", HTMLElement).hidden = !outcome.lacksHolds;
  legend.hidden = charts.shown === 0;
  legend.classList.toggle("shared", view.charts === "together" && charts.shown > 1);
  const all = outcome.plot?.lines.length ?? 0;
  more.hidden = charts.shown === all;
  more.textContent = charts.areLeastComplete
    ? `These are the ${charts.shown} least complete of ${format.count(all)} groups. Show more`
    : `These are ${charts.shown} of ${format.count(all)} groups. Others have become less complete. Show more`;
  more.onclick = () => {
    // The new charts come before this button, so the next Tab must start from the last old one.
    find("#charts > :last-child .plot", HTMLElement).focus({ preventScroll: true });
    go({ groups: String(charts.shown + moreCharts) }, "replaceState");
  };
  csv.disabled = !outcome.csv;
  csv.onclick = () => outcome.csv && download(outcome.csv());
  charts.show();
}

export const answerPanel = new Panel("#answer", load, {
  subject: () => questionOf(currentView()),
  onNewSubject() {
    setPill(verdict, "", "Asking");
    totals.textContent = "";
    offerWhy("", undefined);
    csv.disabled = true;
  },
  onOverdue: () => setPill(verdict, "warn", "Out of date"),
  onFailure() {
    setPill(verdict, "bad", "No answer");
    csv.disabled = true;
  },
});
