// The view lives in the address, so that it can be shared, reloaded and gone back from.

const question = {
  ask: "history",
  metric: "",
  match: "",
  by: "site",
  across: "sum",
  then: "",
  over: "",
  from: "now-1h",
  to: "now",
  step: "",
  tz: "",
  expr: "",
  when: "range",
  bound: "",
  estimate: "",
  tolerance: "",
  silent_for: "",
};

const defaults = {
  ...question,
  charts: "",
  partial: "",
  live: "on",
  // The cell of the heat map that is open, and the machine whose holes are listed.
  site: "",
  since: "",
  until: "",
  machine: "",
  // How many are on show, if more were asked for.
  groups: "",
  sources: "",
  holes: "",
};

/** @typedef {typeof defaults} View */

const names = /** @type {(keyof View)[]} */ (Object.keys(defaults));

let read = { search: "", view: defaults };

/**
 * Reads the view from the address.
 * @returns {Readonly<View>}
 */
export function currentView() {
  if (read.search !== location.search) {
    const given = new URLSearchParams(location.search);
    read = { search: location.search, view: { ...defaults } };
    for (const name of names) read.view[name] = given.get(name) ?? defaults[name];
  }
  return read.view;
}

/**
 * Names what a view asks, as opposed to how it shows the answer.
 * @param {View} view
 */
export const questionOf = (view) => JSON.stringify(names.filter((name) => name in question).map((name) => view[name]));

/**
 * Lists a view's metrics, of which there is at least one. Commas part them, except within quotes.
 * @param {View} view
 */
export function metricsOf(view) {
  const metrics = new Set(
    [...view.metric.matchAll(/\s*"((?:[^"]|"")*)"\s*(?=,|$)|[^,]+/g)]
      .map(([plain, quoted]) => quoted?.replaceAll('""', '"') ?? plain.trim())
      .filter(Boolean),
  );
  if (metrics.size === 0) throw new Error("name a metric, or several with commas between them");
  return [...metrics];
}

/**
 * Gives the labels that a view groups by, as the API takes them. Commas or spaces part them.
 * @param {View} view
 */
export const groupingOf = (view) => view.by.match(/[^\s,]+/g)?.join(",") ?? "";

/**
 * Writes a metric's name as the Metric field reads it.
 * @param {string} name
 */
export const spellMetric = (name) => (/,|^[\s"]|\s$/.test(name) ? `"${name.replaceAll('"', '""')}"` : name);

/**
 * Closes whatever was opened in the answer to one question, and need not exist in the answer to the next.
 * @param {View} before
 * @param {View} after
 * @returns {Partial<View>}
 */
function outdated(before, after) {
  if (!before.metric) return {}; // the page is only filling in its default
  const changed = (/** @type {(keyof View)[]} */ ...some) => some.some((name) => before[name] !== after[name]);
  return {
    ...(questionOf(before) !== questionOf(after) && { groups: "" }),
    ...(changed("metric", "match", "from", "to", "tz") && { since: "", until: "" }),
    ...(changed("metric", "match") && { site: "", machine: "" }),
    ...(changed("metric", "match", "site", "since", "until") && { sources: "" }),
    ...(changed("metric", "match", "machine") && { holes: "" }),
  };
}

/**
 * Changes parts of the view, and tells the page.
 * @param {Partial<View>} changes
 * @param {"pushState" | "replaceState"} how
 */
export function go(changes, how = "pushState") {
  const before = currentView();
  const view = { ...before, ...outdated(before, { ...before, ...changes }), ...changes };
  const search = `?${new URLSearchParams(names.filter((n) => view[n] !== defaults[n]).map((n) => [n, view[n]]))}`;
  history[search === location.search ? "replaceState" : how](null, "", search);
  dispatchEvent(new PopStateEvent("popstate"));
}

/**
 * Adds an equality to label matchers. The value is quoted, so it cannot change their meaning.
 * @param {string} match
 * @param {string} label
 * @param {string} value
 */
export function narrow(match, label, value) {
  const added = `${label}=${JSON.stringify(value)}`;
  const rest = match
    .trim()
    .replace(/^\{(.*)\}$/s, "$1")
    .trim();
  if (rest === added || rest.startsWith(`${added},`)) return `{${rest}}`;
  return `{${added}${rest && ","}${rest}}`;
}
