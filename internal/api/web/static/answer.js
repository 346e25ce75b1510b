// The answer to the form's question: its verdict, its totals and a chart for each group.

import { currentView, narrow } from "./address.js";
import * as api from "./api.js";
import { Figure } from "./chart.js";
import { download } from "./csv.js";
import { find, setPill } from "./dom.js";
import * as format from "./format.js";
import { keyOf, Order } from "./order.js";
import { Panel } from "./panel.js";
import { floor, grain, parseDuration, parseTime, roundStep } from "./time.js";

/** @import { Answer } from "./types.js" */

const firstCharts = 6;
const moreCharts = 24;
/** Without a step, a range gets at most this many buckets. */
const autoBuckets = 180;
/** More buckets than this are refused by the node that draws them. */
const mostBuckets = 20_000;

const verdict = find("#verdict", HTMLElement);
const totals = find("#totals", HTMLElement);
const asked = find("#asked", HTMLElement);
const noHold = find("#no-hold", HTMLElement);
const grid = find("#charts", HTMLElement);
const more = find("#more-charts", HTMLButtonElement);
const csv = find("#csv", HTMLButtonElement);

const order = new Order();
/** @type {Map<string, Figure>} */
let figures = new Map();
let shownQuestion = "";
let wanted = firstCharts;
/** @type {Map<string, number>} */
const periods = new Map();

/**
 * Turns the view's range into buckets. Nothing that was asked for is left out.
 * @param {import("./address.js").View} view
 * @param {AbortSignal} signal
 */
async function buckets(view, signal) {
  if (!view.step && !periods.has(view.metric)) {
    const period = await api.period(view.metric, signal);
    if (period) periods.set(view.metric, parseDuration(period));
  }
  const now = api.now();
  let [from, to] = [parseTime(view.from, now), parseTime(view.to, now)];
  // A bucket shorter than the period shows no more of a level, and only some of the machines' readings.
  const step = view.step || roundStep(Math.max((to - from) / autoBuckets, periods.get(view.metric) ?? 0));
  const ms = parseDuration(step);
  const round = grain(to - from, ms);
  if (view.from.startsWith("now")) from = floor(from, round);
  if (view.to.startsWith("now")) to = Math.min(floor(to + round - 1, round), floor(now + 999, 1000));
  if ((to - from) / ms > mostBuckets) {
    throw new Error(`a chart has at most ${format.count(mostBuckets)} buckets; choose a longer step, or none`);
  }
  return { from, to, step };
}

/** @param {Answer} answer */
function summarise(answer) {
  const unavailable = (answer.unavailable ?? []).map(({ labels }) => format.group(labels));
  if (unavailable.length > 0) {
    setPill(verdict, "bad", "Partial");
    totals.textContent = `${format.counted(unavailable.length, "group")} unavailable: ` +
      `${unavailable.slice(0, 20).join(", ")}${unavailable.length > 20 ? " and more" : ""}`;
    return;
  }
  setPill(verdict, answer.complete ? "good" : "warn", answer.complete ? "Complete" : "Incomplete");
  totals.textContent = `${format.counted(answer.source_count, "source")}, ${format.counted(answer.stored, "reading")} stored, ` +
    format.absent(answer.missing, answer.in_tail);
}

/** @param {import("./address.js").View} view */
const questionOf = ({ metric, match, by, then, over, across, from, to, step }) =>
  JSON.stringify([metric, match, by, then, over, across, from, to, step]);

/** @param {AbortSignal} signal */
async function load(signal) {
  const view = currentView();
  const { metric, match, then, over, across } = view;
  const by = view.by.replaceAll(" ", "");
  const range = await buckets(view, signal);
  await api.checkLabels(match, by, signal);
  const answer = await api.query(
    { metric, match, by, then, over, across, ...range, detail: "summary", partial: view.partial && "true" }, signal);
  const lacksHolds = !over && answer.in_tail > 0 && (await api.lacksHolds(narrow(match, "__name__", metric), range, signal));

  const question = questionOf(view);
  if (question !== shownQuestion) {
    wanted = firstCharts;
    figures.clear();
  }
  shownQuestion = question;
  const shown = order.arrange(answer.series, question).slice(0, wanted)
    .map((series) => ({ series, figure: figures.get(keyOf(series)) ?? new Figure() }));
  figures = new Map(shown.map(({ series, figure }) => [keyOf(series), figure]));
  // Figures need their place before they are drawn. One that keeps it also keeps a drag under way.
  if (grid.children.length !== shown.length || shown.some(({ figure }, i) => grid.children[i] !== figure.element)) {
    grid.replaceChildren(...shown.map(({ figure }) => figure.element));
  }
  const drawn = await Promise.all(shown.map(({ series, figure }) => figure.prepare(answer, series, signal)));

  for (const show of drawn) show();
  summarise(answer);
  noHold.hidden = !lacksHolds;
  asked.textContent = `${format.range(answer.from, answer.to)}, in steps of ${answer.step}`;
  more.hidden = shown.length === answer.series.length;
  more.textContent = `These are the ${shown.length} least complete of ${format.count(answer.series.length)} groups. Show more`;
  csv.disabled = false;
  csv.onclick = () => download(answer);
}

export const answerPanel = new Panel("#answer", load, {
  subject: () => questionOf(currentView()),
  onNewSubject() {
    setPill(verdict, "", "Asking");
    totals.textContent = "";
    csv.disabled = true;
  },
  onFailure() {
    setPill(verdict, "bad", "No answer");
    csv.disabled = true;
  },
});

more.onclick = () => {
  wanted += moreCharts;
  answerPanel.refresh(currentView().live !== "");
};
