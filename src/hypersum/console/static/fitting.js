// No number or address is ever cut, or broken where its halves would read as something else.
// A table that is wider than its card therefore becomes a stack of rows, each of which may take several lines.

import { h } from "./dom.js";

// A line may break only after a colon, so an IPv6 address keeps its groups whole, and an IPv4 address stays on one line.
export const breakable = (text) => text.split(/(?<=:)(?!:)/).map((part, i) => [i > 0 && h("wbr"), part]);

// A field is as wide as its longest line, as far as the page allows. Its font is one of equal widths.
export function fitField(field) {
  const longest = field.value.split("\n", 100).reduce((most, line) => Math.max(most, line.length), 0);
  field.style.width = `calc(${longest}ch + 24px)`;
  return field;
}

function fitTables() {
  const tables = [...document.querySelectorAll("table")];
  for (const table of tables) table.classList.remove("stacked");
  const wide = tables.filter((table) => table.offsetWidth > table.parentElement.clientWidth);
  for (const table of wide) {
    const headings = [...table.tHead.rows[0].cells].map((cell) => cell.textContent);
    for (const cell of table.querySelectorAll("td")) cell.dataset.heading = headings[cell.cellIndex];
    table.classList.add("stacked");
  }
}

export function keepTablesWhole() {
  const hasTable = ({ addedNodes }) => [...addedNodes].some((node) => node.matches?.("table, :has(table)"));
  new MutationObserver((changes) => changes.some(hasTable) && fitTables()).observe(document.body, { childList: true, subtree: true });
  addEventListener("resize", fitTables);
}
