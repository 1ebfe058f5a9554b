// The filters above a view, and the way that a form shows a mistake at its field.

import { h } from "./dom.js";
import { FILTERS, filtersOf, go, href } from "./link.js";

const PLACEHOLDERS = { hour: "0-23", tap: "all" };

export const field = (name, value, error, attributes = {}) =>
  h("input", { name, value, spellcheck: "false", "aria-invalid": error?.field === name && "true", ...attributes });

export const mistake = (error) => error && h("p", { class: "mistake", role: "alert" }, error.message);

export const submitTo = (state) => (event) => {
  event.preventDefault();
  go({ ...state, ...Object.fromEntries(new FormData(event.target)) });
};

export function filterForm(state, error) {
  const { view, day, version, address, against, against_version } = state;
  const apply = (event) => {
    const typed = Object.fromEntries(new FormData(event.target));
    // The map fits itself to new sources or destinations, which its old window may not hold.
    const moved = ["src", "dst", "either"].some((name) => typed[name] !== (filtersOf(state)[name] ?? ""));
    submitTo(moved ? { ...state, rows: null, columns: null } : state)(event);
  };
  return h("form", { class: "filters", onsubmit: apply },
    Object.entries(FILTERS).map(([name, label]) => h("label", {}, label,
      field(name, state[name], error, { placeholder: PLACEHOLDERS[name] ?? "addresses, prefixes" }),
      error?.field === name && mistake(error))),
    h("button", { class: "primary" }, "Apply"),
    h("a", { class: "button", href: href({ view, day, version, address, against, against_version }) }, "Clear"));
}
