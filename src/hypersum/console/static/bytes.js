// Bytes and services within the filters, for all traffic or for one service.

import { card, caveats, exact, figures, h, later } from "./dom.js";
import { field, mistake, submitTo } from "./filters.js";
import { list } from "./lists.js";

const LISTS = {
  service: ["Services of the whole day", { service: "service", packets: "packets", bytes: "bytes" }],
  "src-bytes": ["Most bytes sent", { address: "src", value: "bytes" }],
  "dst-bytes": ["Most bytes received", { address: "dst", value: "bytes" }],
  "link-bytes": ["Largest links", { src: "src", dst: "dst", value: "bytes" }],
};

const hints = ({ service }, totals) => (/^\s*\d+\s*$/.test(service) && !totals.packets
  ? [`${service} is the number of an IP protocol. For a port, write tcp/${service.trim()} or udp/${service.trim()}.`] : []);

export function bytesView(state, { panel }) {
  const ask = (more) => panel("bytes", { service: state.service, ...more });
  const form = (error) => h("form", { class: "filters drill-by", onsubmit: submitTo(state) },
    h("label", {}, "Service", field("service", state.service, error, { placeholder: "tcp/445" })),
    h("button", { class: "primary" }, "Select"));
  const lists = () => Object.entries(LISTS).map(([by, [title, columns]]) =>
    card("peers", title, list(state, by, columns, (n) => ask({ by, n, ...(by === "service" && { all_hours: 1 }) }))));
  return later(ask().then(
    ({ totals, bytes }) =>
      [form(), caveats(hints(state, totals)), figures(["Bytes", bytes], ["Packets", totals.packets], ["Links", totals.cells]),
        totals.unaddressed ? h("footer", {}, `These totals include ${exact(totals.unaddressed)} unaddressed packets and their bytes.`) : [],
        h("div", { class: "sides" }, lists())].flat(),
    (error) => [form(error), mistake(error)]));
}
