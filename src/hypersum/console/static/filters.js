// The filters above a view, and the way that a form shows a mistake at its field.

import { h } from "./dom.js";
import { fitField } from "./fitting.js";
import { FILTERS, go, href } from "./link.js";

const LINES_SHOWN = 4;
const SHORT_FIELDS = { hour: "0-23", new_since: "30d", service: "tcp/445", count: "packets" };

const common = (name, error) => ({ name, spellcheck: "false", "aria-invalid": error?.field === name && "true" });

export const field = (name, value, error, attributes = {}) =>
  fitField(h("input", { ...common(name, error), value, oninput: ({ target }) => fitField(target), ...attributes }));

// An <input> would turn a pasted list's line breaks into spaces, and so change its meaning.
function listField(name, value, error, placeholder) {
  const fit = () => (fitField(area).rows = area.value.split("\n", LINES_SHOWN).length);
  const onkeydown = (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    area.form.requestSubmit();
  };
  const area = h("textarea", { ...common(name, error), placeholder, onkeydown, oninput: fit }, value?.replace(/\r\n?/g, "\n"));
  fit();
  return area;
}

export const mistake = (error) => error && h("p", { class: "mistake", role: "alert" }, error.message);

// A pasted table that needs a choice of columns gets a button for each. The choice becomes its first line.
function offers(error) {
  const choose = (choice) => ({ currentTarget: { form } }) => {
    const area = form.elements[error.field];
    area.value = `:${choice}\n${area.value.replace(/^:(?!:).*\n/, "")}`;
    form.requestSubmit();
  };
  return error.offers && h("div", { class: "offers" }, error.offers.map(([choice, result]) =>
    h("button", { type: "button", onclick: choose(choice) }, h("b", {}, `:${choice}`), ` ${result}`)));
}

const isEdited = (field) => (field.options ? !field.selectedOptions[0].defaultSelected : field.value !== field.defaultValue);

// What has been typed or chosen in any of these forms, and is yet to be applied.
export const edits = (element) =>
  Object.fromEntries([...element.querySelectorAll("form [name]")].filter(isEdited).map(({ name, value }) => [name, value]));

// Every form and menu applies all that was typed on the page, so no text is lost or left above figures that ignore it.
// `shown` are the values of the form that is being submitted.
export function withEdits(state, shown = {}) {
  const typed = edits(document.querySelector(".content"));
  // The map fits itself to new sources or destinations, which its old window may not hold.
  const moved = ["src", "dst", "either"].some((name) => name in typed);
  return { ...state, ...(moved && { rows: null, columns: null }), ...("against" in typed && { against_version: null }), ...shown, ...typed };
}

export const submitTo = (state) => (event) => {
  event.preventDefault();
  go(withEdits(state, Object.fromEntries(new FormData(event.target))));
};

export function filterForm(state, error) {
  const { view, day, version, address, against, against_version } = state;
  // If no filter is in force, the link stays the same and nothing is drawn again.
  const clear = (event) => event.target.closest(".content").querySelectorAll("form").forEach((form) => form.reset());
  return h("form", { class: "filters", onsubmit: submitTo(state) },
    Object.entries(FILTERS).map(([name, label]) => h("label", {}, label,
      name in SHORT_FIELDS
        ? field(name, state[name], error, { placeholder: SHORT_FIELDS[name] })
        : listField(name, state[name], error, name === "tap" ? "all" : "addresses"),
      error?.field === name && !error.offers && mistake(error))),
    h("button", { class: "primary" }, "Apply"),
    h("a", { class: "button", href: href({ view, day, version, address, against, against_version }), onclick: clear }, "Clear"),
    error?.offers && [mistake(error), offers(error)]);
}
