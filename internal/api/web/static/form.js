// The form: it shows the view's question, and changes it.

import { currentView, go, spellMetric } from "./address.js";
import * as api from "./api.js";
import { find, h } from "./dom.js";
import { Panel } from "./panel.js";

/** @import { View } from "./address.js" */

const form = find("#query", HTMLFormElement);
const fields = [...form.elements].filter(
  (e) => e instanceof HTMLInputElement || e instanceof HTMLSelectElement || e instanceof HTMLTextAreaElement,
);
const isChoice = (/** @type {{type: string}} */ field) => field.type === "checkbox" || field.type === "radio";
const [then, over] = [find("[name=then]", HTMLInputElement), find("[name=over]", HTMLSelectElement)];

/** Widens the fields that must show their whole text. */
function fitFields() {
  for (const field of fields) {
    if (field.matches(".fit")) field.style.minWidth = `min(${field.value.length}ch + 44px, 100vw - 64px)`;
  }
}

/**
 * Shows a view's question, and only those parts of the page that its kind has.
 * @param {View} view
 */
export function fillForm(view) {
  for (const field of fields) {
    const value = view[/** @type {keyof View} */ (field.name)];
    Object.assign(
      field,
      isChoice(field) ? { checked: field.type === "radio" ? value === field.value : value !== "" } : { value },
    );
  }
  find("[name=metric]", HTMLInputElement).required = view.ask !== "expression";
  then.placeholder = view.over ? "" : "avg";
  fitFields();
  const kind = view.ask === "expression" ? `expression-${view.when}` : view.ask;
  for (const part of document.querySelectorAll("[data-for]")) {
    part.toggleAttribute("hidden", !part.getAttribute("data-for")?.split(" ").includes(kind));
  }
}

/** Offers the archive's metrics and labels in the form, and picks a metric if the address has none. */
async function loadChoices() {
  const [metrics, labels] = await Promise.all([api.metrics(), api.labels()]);
  offer("#metrics", metrics.map(spellMetric));
  offer("#labels", labels);
  if (metrics.length === 0) throw new Error("the archive has no machines yet; start an agent, or import a file");
  if (!currentView().metric)
    go({ metric: metrics.includes("running_jobs") ? "running_jobs" : spellMetric(metrics[0]) }, "replaceState");
}

/**
 * @param {string} list
 * @param {string[]} values
 */
const offer = (list, values) =>
  find(list, HTMLElement).replaceChildren(...values.map((value) => h("option", { value })));

export const choicesPanel = new Panel("#query", loadChoices, { retries: true });

/** Gives what the form holds. */
export function entered() {
  const data = new FormData(form);
  return Object.fromEntries(fields.map(({ name }) => [name, String(data.get(name) ?? "").trim()]));
}

/** An expression needs no metric, so an empty one must not keep its tab from opening. */
function submitChoice() {
  find("[name=metric]", HTMLInputElement).required = entered().ask !== "expression";
  form.requestSubmit();
}

offer("#zones", Intl.supportedValuesOf("timeZone"));
form.oninput = fitFields;
for (const field of fields) {
  if (isChoice(field) || field instanceof HTMLSelectElement) field.onchange = submitChoice;
  if (field instanceof HTMLTextAreaElement) {
    field.onkeydown = (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      form.requestSubmit();
    };
  }
}

// A question has a "then" or an "over", so choosing one drops the other.
then.oninput = () => (over.value = "");
over.oninput = () => (then.value = "");
