// Ties the form, the address and the panels together.

import { currentView, go } from "./address.js";
import { answerPanel } from "./answer.js";
import * as api from "./api.js";
import { clusterPanel } from "./cluster.js";
import { find, h } from "./dom.js";
import { heatMapPanel, paintHeatMap } from "./heatmap.js";
import { Panel } from "./panel.js";
import { sourcesPanel } from "./sources.js";
import { token } from "./token.js";

/** @import { View } from "./address.js" */

const form = find("#query", HTMLFormElement);
const fields = [...form.elements].filter((e) => e instanceof HTMLInputElement || e instanceof HTMLSelectElement);
const isBox = (/** @type {Element} */ field) => field instanceof HTMLInputElement && field.type === "checkbox";

/** @param {View} view */
function fillForm(view) {
  for (const field of fields) {
    const value = view[/** @type {keyof View} */ (field.name)];
    Object.assign(field, isBox(field) ? { checked: value !== "" } : { value });
  }
}

/** Offers the archive's metrics and labels in the form, and picks a metric if the address has none. */
async function loadChoices() {
  const [metrics, labels] = await Promise.all([api.metrics(), api.labels()]);
  find("#metrics", HTMLElement).replaceChildren(...metrics.map((value) => h("option", { value })));
  find("#labels", HTMLElement).replaceChildren(...labels.map((value) => h("option", { value })));
  if (metrics.length === 0) throw new Error("the archive has no machines yet; start an agent, or import a file");
  if (!currentView().metric) go({ metric: metrics.includes("running_jobs") ? "running_jobs" : metrics[0] }, "replaceState");
}

const choicesPanel = new Panel("#query", loadChoices);

/** The form's part of the view, and the token, when the charts were last asked for. */
let shownQuestion = "";

function render() {
  const view = currentView();
  const live = view.live !== "";
  const { site, since, until, machine, ...rest } = view;
  const question = JSON.stringify([rest, token()]);
  document.title = view.metric ? `${view.metric} · Lacuna` : "Lacuna";
  if (question !== shownQuestion) {
    fillForm(view);
    choicesPanel.refresh(!view.metric); // an empty archive is watched for its first metric
    clusterPanel.refresh(true);
    if (view.metric) for (const panel of [answerPanel, heatMapPanel]) panel.refresh(live);
  } else {
    paintHeatMap();
  }
  sourcesPanel.refresh(live);
  then.placeholder = view.over ? "" : "avg";
  shownQuestion = question;
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  const entered = new FormData(form);
  shownQuestion = "";
  go(Object.fromEntries(fields.map(({ name }) => [name, String(entered.get(name) ?? "").trim()])));
});
for (const field of fields) {
  if (isBox(field) || field instanceof HTMLSelectElement) field.onchange = () => form.requestSubmit();
}

// A question has a "then" or an "over", so choosing one drops the other.
const [then, over] = [find("[name=then]", HTMLInputElement), find("[name=over]", HTMLSelectElement)];
then.oninput = () => (over.value = "");
over.oninput = () => (then.value = "");

// Charts are drawn for a width, and the heat map for a theme.
let resizing = 0;
addEventListener("resize", () => {
  clearTimeout(resizing);
  resizing = setTimeout(() => {
    paintHeatMap();
    const view = currentView();
    if (view.metric) answerPanel.refresh(view.live !== "");
  }, 200);
});
matchMedia("(prefers-color-scheme: dark)").onchange = paintHeatMap;

addEventListener("popstate", render);
render();
