// Elements are built from nodes and strings, never from markup, so users' text stays text.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (name === "style") Object.assign(element.style, value);
    else if (value !== false && value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child !== false && child != null));
  return element;
}

export const h = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const exact = (number) => number.toLocaleString("en-US");

export const short = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 }).format;

export const twoDigits = (number) => String(number).padStart(2, "0");

export const empty = (text) => h("p", { class: "empty" }, text);

// An answer without rows. It must not pass for a quiet time if some of its packets are known to be missing.
export const nothing = ({ caveats = [] }) => empty(caveats.some(({ kind }) => !["scaled", "overlap", "offloading"].includes(kind))
  ? "Nothing in the packets that are there, but some may be missing: see the caveats above." : "Nothing.");

export const failure = (error) => h("p", { class: "failure", role: "alert" }, error.message);

// Those among `remarks` don't mean that packets are missing, and so don't look like a warning.
export const caveats = (texts, remarks = []) => texts.map((text) => h("p", { class: remarks.includes(text) ? "caveat remark" : "caveat" }, text));

export const clock = (ms) => `${new Date(ms).toISOString().slice(11, 19)} UTC`;

export const card = (name, title, ...body) =>
  h("section", { class: `card ${name}` }, h("h2", {}, title), ...body);

// Shows a placeholder until the promise gives content, or a message if it fails.
export function later(promise) {
  const box = h("div", { class: "loading" });
  promise
    .catch(failure)
    .then((content) => box.replaceChildren(...[content].flat()))
    .finally(() => {
      box.classList.remove("loading");
      sayOnce(box.getRootNode());
    });
  return box;
}

// One cause often fails all of a page's panels. Only the first of them gives it.
function sayOnce(page) {
  const said = new Set();
  for (const message of page.querySelectorAll(".failure:not(.outage), .window .mistake")) {
    if (said.has(message.textContent)) message.replaceWith(empty("Not shown, for the same reason."));
    said.add(message.textContent);
  }
}

// Resolves once nothing in the element is a placeholder.
export async function loaded(element) {
  while (element.querySelector(".loading")) await new Promise((resolve) => setTimeout(resolve, 50));
}

export const figures = (...items) =>
  h("dl", { class: "figures" }, items.map(([label, value]) =>
    h("div", {}, h("dt", {}, label), h("dd", {}, typeof value === "number" ? exact(value) : value))));

export const table = (headers, rows) =>
  h("table", {},
    h("thead", {}, h("tr", {}, headers.map((header) => h("th", {}, header)))),
    h("tbody", {}, rows.map((row) => h("tr", {}, row.map((cell) =>
      typeof cell === "number" ? h("td", { class: "number" }, exact(cell)) : h("td", {}, cell))))));
