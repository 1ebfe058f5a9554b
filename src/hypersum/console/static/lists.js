// Lists that can be lengthened, copied and saved. They are tables, so a selection pastes into cells too.

import { labels } from "./api.js";
import { exact, h, later, nothing } from "./dom.js";
import { breakable } from "./fitting.js";
import { addressState, href } from "./link.js";

export const [FIRST_ROWS, MAX_ROWS] = [10, 10_000];
const HEADINGS = { src: "source", dst: "destination" };
const ADDRESSES = ["address", "src", "dst", "peer"];

// Lists keep their lengths when a page is drawn again, until the reader leaves it.
const lengths = new Map();
addEventListener("hashchange", () => lengths.clear());

export const addressLink = (state, text) => [
  h("a", { class: "address", href: href(addressState(state, text)) }, breakable(text)),
  labels.has(text) && [" ", h("span", { class: "label" }, labels.get(text))],
];

const MONTHS = /jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|(?:nov|dec)(?:ember)?/gi;

// Whether a spreadsheet would run the text as a formula, or show it as another number, a date or a truth value.
function wouldChange(text) {
  if (/^[=+\-@\t\r]|^\s*(?:true|false)\s*$/i.test(text)) return true;
  if (/^(?:0|[1-9]\d{0,10})$|^\d{4}-\d\d-\d\d$|^\d+(?:\.\d+){3}|::|(?::\w+){7}/.test(text)) return false;
  return /\d/.test(text) && !/[\p{L}_]/u.test(text.replace(MONTHS, "").replace(/(?<=\d)e(?=[-+]?\d)|[ap]m?$/i, ""));
}

function cellText(value, separator) {
  if (typeof value !== "string") return String(value ?? "");
  const text = wouldChange(value) ? `'${value}` : value;
  return text.includes(separator) || /["\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}

// "Copy" and "CSV" buttons for `entries()`, objects with the keys in `columns`, whose values are the headings.
export function exportButtons(name, columns, entries) {
  const text = (separator) => {
    const fields = Object.entries(columns).flatMap(([key, heading]) => [
      [heading, (entry) => entry[key]],
      ...(entries().some((entry) => labels.has(entry[key])) ? [[`${heading}_label`, (entry) => labels.get(entry[key])]] : []),
    ]);
    const rows = [fields.map(([heading]) => heading), ...entries().map((entry) => fields.map(([, read]) => read(entry)))];
    return rows.map((row) => `${row.map((value) => cellText(value, separator)).join(separator)}\n`).join("");
  };
  const copy = async ({ target }) => {
    target.textContent = await navigator.clipboard.writeText(text("\t")).then(() => "Copied", () => "Not allowed");
    setTimeout(() => (target.textContent = "Copy"), 1500);
  };
  const save = () => {
    // Without the mark, Excel misreads any label that isn't ASCII.
    const csv = text(",");
    const url = URL.createObjectURL(new Blob([/[^\0-~]/.test(csv) ? "\ufeff" : "", csv], { type: "text/csv" }));
    h("a", { href: url, download: `${name}.csv` }).click();
    setTimeout(() => URL.revokeObjectURL(url), 60_000);
  };
  return [h("button", { onclick: copy }, "Copy"), h("button", { onclick: save }, "CSV")];
}

// `load(n)` gives `{entries, matched, caveats}`: the first n rows and, if known, how many there are in all.
// The last of `columns` sets the length of each row's bar. `first` stands for `load(10)`, if it is at hand.
export function list(state, name, columns, load, first) {
  const box = h("div");
  const show = (n, promise) => box.replaceChildren(later(promise.then(({ entries, matched, caveats }) => {
    if (!entries.length) return nothing({ caveats });
    const more = entries.length === n && n < MAX_ROWS && matched !== n;
    return [
      h("div", { class: "rows" }, ranking(state, columns, entries)),
      h("footer", {},
        h("span", { class: "count" }, more || entries.length === MAX_ROWS ? `Top ${exact(n)}` : `All ${exact(entries.length)}`,
          matched > entries.length && ` of ${exact(matched)}`),
        more && h("button", { onclick: () => lengthen(10 * n) }, "More"),
        exportButtons(`${state.day}-${name}`, columns, () => entries)),
    ];
  })));
  const lengthen = (n) => {
    lengths.set(name, n);
    show(n, load(n));
  };
  if (lengths.has(name)) lengthen(lengths.get(name));
  else show(FIRST_ROWS, first ?? load(FIRST_ROWS));
  return box;
}

function ranking(state, columns, entries) {
  const keys = Object.keys(columns);
  const size = (entry) => Math.abs(entry[keys.at(-1)]);
  const cell = (value, key) => {
    if (typeof value === "number") return h("td", { class: "number" }, key.endsWith("port") ? String(value) : exact(value));
    // An unaddressed packet has a reason where its addresses would be.
    return h("td", {}, ADDRESSES.includes(key) && /[.:]/.test(value) ? addressLink(state, value) : (value ?? "–"));
  };
  const heading = (key) => h("th", { class: typeof entries[0][key] === "number" && "number" }, HEADINGS[columns[key]] ?? columns[key]);
  return h("table", { class: "ranking" },
    h("thead", {}, h("tr", {}, keys.map(heading))),
    h("tbody", {}, entries.map((entry) =>
      h("tr", { style: { backgroundSize: `${(100 * size(entry)) / size(entries[0])}% calc(100% - 2px)` } }, keys.map((key) => cell(entry[key], key))))));
}
