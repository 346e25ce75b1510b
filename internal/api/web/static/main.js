// Ties the form, the address and the panels together.

import { currentView, go, questionOf } from "./address.js";
import { answerPanel } from "./answer.js";
import { clusterPanel } from "./cluster.js";
import { find } from "./dom.js";
import { choicesPanel, entered, fillForm } from "./form.js";
import { heatMapPanel, paintHeatMap } from "./heatmap.js";
import { sourcesPanel } from "./sources.js";
import { token } from "./token.js";

/** The form's part of the view with the token, and the number of groups, when the answer was last asked for. */
let shown = { form: "", groups: "" };

function render() {
  const view = currentView();
  const live = view.live !== "";
  const form = JSON.stringify([questionOf(view), view.charts, view.partial, live, token()]);
  const isNew = form !== shown.form;
  const about = view.ask === "expression" ? view.expr : view.metric;
  document.title = about ? `${about} · Lacuna` : "Lacuna";
  find("#zone", HTMLElement).textContent = view.tz || "UTC";
  if (isNew) {
    fillForm(view);
    choicesPanel.refresh(!view.metric); // an empty archive is watched for its first metric
    clusterPanel.refresh(true);
  }
  if (view.metric && (isNew || view.groups !== shown.groups)) answerPanel.refresh(live);
  if (!view.metric || find(".split", HTMLElement).hidden) {
    for (const panel of [heatMapPanel, sourcesPanel]) panel.stop();
  } else {
    if (isNew) heatMapPanel.refresh(live);
    else paintHeatMap();
    sourcesPanel.refresh(live);
  }
  shown = { form, groups: view.groups };
}

find("#query", HTMLFormElement).onsubmit = (event) => {
  event.preventDefault();
  shown.form = "";
  go(entered());
};

// Charts are drawn for a width, and the heat map for a theme. A phone's height changes whenever it scrolls.
let [resizing, width] = [0, innerWidth];
addEventListener("resize", () => {
  if (innerWidth === width) return;
  width = innerWidth;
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
