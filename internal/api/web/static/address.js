// The view lives in the address, so that it can be shared, reloaded and gone back from.

/**
 * The form's fields, then the cell of the heat map that is open (site, since, until) and the
 * machine whose holes are listed.
 */
const defaults = {
  metric: "", match: "", by: "site", across: "sum", then: "", over: "", from: "now-1h", to: "now", step: "",
  partial: "", live: "on",
  site: "", since: "", until: "", machine: "",
};

/** @typedef {typeof defaults} View */

const names = /** @type {(keyof View)[]} */ (Object.keys(defaults));

/** Reads the view from the address. */
export function currentView() {
  const given = new URLSearchParams(location.search);
  const view = { ...defaults };
  for (const name of names) view[name] = given.get(name) ?? view[name];
  return view;
}

/**
 * Changes parts of the view, and tells the page.
 * @param {Partial<View>} changes
 * @param {"pushState" | "replaceState"} how
 */
export function go(changes, how = "pushState") {
  const view = { ...currentView(), ...changes };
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
  const rest = match.trim().replace(/^\{(.*)\}$/s, "$1").trim();
  if (rest === added || rest.startsWith(`${added},`)) return `{${rest}}`;
  return `{${added}${rest && ","}${rest}}`;
}
