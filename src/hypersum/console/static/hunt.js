// The hunt. `panel(name)` fetches from the one pinned version.

import { chosenHours, degreePlot, hourBars } from "./charts.js";
import { card, figures, h, later } from "./dom.js";
import { findingList } from "./findings.js";
import { heatMap, windowForm } from "./heat.js";
import { href } from "./link.js";
import { list } from "./lists.js";

const LISTS = {
  "fan-out": ["Most destinations", { address: "src", value: "destinations" }],
  "fan-in": ["Most sources", { address: "dst", value: "sources" }],
  "src-packets": ["Most packets sent", { address: "src", value: "packets" }],
  "dst-packets": ["Most packets received", { address: "dst", value: "packets" }],
  links: ["Busiest links", { src: "src", dst: "dst", value: "packets" }],
};

export const headline = ({ totals, stats }) => [
  ["Packets", totals.packets], ["Links", stats.n_links], ["Sources", stats.n_sources],
  ["Destinations", stats.n_destinations], ["Largest fan-out", stats.max_fan_out],
  ["Largest fan-in", stats.max_fan_in], ["Unaddressed", totals.unaddressed],
];

export function huntView(state, { panel }) {
  const overview = panel("overview");
  const part = (draw) => later(overview.then(draw));
  const map = panel("heat", { rows: state.rows, columns: state.columns })
    .then((found) => heatMap(state, found), (error) => windowForm(state, [state.rows, state.columns], [], error));
  return [
    part((found) => figures(...headline(found))),
    h("div", { class: "columns" },
      card("heat", "Packets from sources (down) to destinations (across)", later(map)),
      h("div", { class: "stack" },
        card("hours", "Packets and links by hour", later(panel("hourly", { hour: null }).then((hours) => hourly(state, hours)))),
        card("degrees", "Degrees", part(({ degrees }) =>
          [degreePlot(degrees.fan_out, "sources"), degreePlot(degrees.fan_in, "destinations")]))),
      card("findings", "Findings of the whole day",
        later(panel("findings", { hour: null, src: null, dst: null, either: null, tap: null, all: state.all }).then((found) => findingList(state, found))))),
    h("div", { class: "lists" }, Object.entries(LISTS).map(([by, [title, columns]]) =>
      card(by, title, list(state, by, columns, (n) => panel("top", { by, n }), overview.then(({ top }) => ({ entries: top[by] })))))),
  ];
}

export const hourOptions = (state) => ({
  link: (hour) => href({ ...state, hour: state.hour === String(hour) ? null : hour }),
  chosen: chosenHours(state.hour),
});

const hourly = (state, hours) => [
  hourBars(hours.map((hour) => hour.packets), "packets", hourOptions(state)),
  hourBars(hours.map((hour) => hour.cells), "links", hourOptions(state)),
];
