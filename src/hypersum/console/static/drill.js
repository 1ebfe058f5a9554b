// The kept captures, counted again by port, protocol, tap or time, within the filters.

import { card, h, later } from "./dom.js";
import { field, mistake, submitTo } from "./filters.js";
import { unitOf } from "./link.js";
import { FIRST_ROWS, list } from "./lists.js";

const USUAL = "proto,dport";
const SUMS = ["packets", "bytes", "opens", "accepts"];
const FIELDS = {
  fields: ["By", "src,dst,service,sport,dport,proto,tap,hour,minute"],
  proto: ["Protocols", "tcp,udp"], port: ["Ports", "53,1024-2047"], from: ["From", "14:03"], to: ["To", "14:05"],
};

export function drillView(state, { panel }) {
  const asked = { ...state, fields: state.fields || USUAL };
  const sort = SUMS.includes(state.sort) ? state.sort : unitOf(state);
  const load = (n) => panel("drill", { ...Object.fromEntries(Object.keys(FIELDS).map((name) => [name, asked[name]])), sort, n });
  const form = (error) => h("form", { class: "filters drill-by", onsubmit: submitTo(state) },
    Object.entries(FIELDS).map(([name, [label, placeholder]]) =>
      h("label", {}, label, field(name, asked[name], error, { placeholder }), error?.field === name && mistake(error))),
    h("select", { name: "sort", "aria-label": "Sort by" },
      SUMS.map((value) => h("option", { value, selected: value === sort }, `Most ${value}`))),
    h("button", { class: "primary" }, "Drill"));
  const first = load(FIRST_ROWS);
  const table = ({ fields, entries: [row = {}] }) => {
    const columns = [...fields, "first", "last", ...SUMS.filter((name) => name !== sort && name in row), sort];
    return list(state, "drill", Object.fromEntries(columns.map((name) => [name, name])), load, first);
  };
  return later(first.then(
    (found) => [form(), card("drill", found.entries[0]?.first === null ? "From the table, which has no first and last times" : "Counted again from the kept captures", table(found))],
    (error) => [form(error), !Object.hasOwn(FIELDS, error.field) && mistake(error)].filter(Boolean)));
}
