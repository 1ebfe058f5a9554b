// The hunt. `panel(name)` fetches from the one pinned version.

import { chosenHours, degreePlot, hourBars } from "./charts.js";
import { card, figures, h, later, nothing } from "./dom.js";
import { findingList } from "./findings.js";
import { heatMap, windowForm } from "./heat.js";
import { filtersOf, href, inUnit, unitOf } from "./link.js";
import { list } from "./lists.js";

const LISTS = {
  "fan-out": ["Most destinations", { address: "src", value: "destinations" }],
  "fan-in": ["Most sources", { address: "dst", value: "sources" }],
  "src-packets": ["Most packets sent", { address: "src", value: "packets" }],
  "dst-packets": ["Most packets received", { address: "dst", value: "packets" }],
  links: ["Busiest links", { src: "src", dst: "dst", value: "packets" }],
};

export const headline = (state, { totals, stats }) => [
  [inUnit(state, "Packets"), totals.packets], ["Links", stats.n_links], ["Sources", stats.n_sources],
  ["Destinations", stats.n_destinations], ["Largest fan-out", stats.max_fan_out],
  ["Largest fan-in", stats.max_fan_in], ["Unaddressed", totals.unaddressed],
];

export function huntView(state, { panel, each, groups }) {
  const overview = panel("overview");
  const part = (draw) => later(overview.then(draw));
  const map = panel("heat", { rows: state.rows, columns: state.columns })
    .then((found) => heatMap(state, found), (error) => windowForm(state, [state.rows, state.columns], [], error));
  return [
    part((found) => figures(...headline(state, found))),
    h("div", { class: "columns" },
      card("heat", inUnit(state, "Packets from sources (down) to destinations (across)"), later(map)),
      h("div", { class: "stack" },
        card("hours", inUnit(state, `Packets and links by ${each ?? "hour"}`), later(each
          ? panel("series", { each }).then((periods) =>
            ["packets", "links"].map((unit) => hourBars(periods.map((period) => period[unit]), inUnit(state, unit), periodOptions(state, periods))))
          : panel("hourly").then((hours) => hourly(state, hours)))),
        card("degrees", "Degrees", part(({ totals, degrees, caveats }) => (totals.cells
          ? [degreePlot(degrees.fan_out, "sources"), degreePlot(degrees.fan_in, "destinations")] : nothing({ caveats }))))),
      card("findings", each ? "Findings of these whole days" : "Findings of the whole day",
        later(panel("findings", { ...filtersOf({ exclude: state.exclude }), all: state.all, all_hours: 1 }).then((found) => findingList(state, found))))),
    h("div", { class: "lists" }, Object.entries(LISTS).map(([by, [title, columns]]) =>
      card(by, inUnit(state, title), list(state, by, { ...columns, value: inUnit(state, columns.value) }, (n) => panel("top", { by, n }), overview.then(({ top, caveats }) => ({ entries: top[by], caveats })))))),
    state.either && !state.new_since?.trim() && onRequest("seen", "Peers of the addresses at either end", () => list(state, "seen",
      { address: "address", peer: "peer", first: "first", last: "last", peers: "peers", sent: "sent", received: "received" },
      (n) => panel("seen", { links: 1, n }))),
    groups.map((group) => onRequest("groups", `${inUnit(state, "Packets")} between the groups of ${group}`, () => list(state, "groups",
      { from: "from", to: "to", value: unitOf(state) }, (n) => panel("top", { by: "links", group, n })
        .then(({ entries, caveats }) => ({ caveats, entries: entries.map(({ src, dst, value }) => ({ from: src, to: dst, value })) }))))),
  ];
}

// A card that costs a pass of its own, and so is filled only when it is opened.
const onRequest = (name, title, draw) =>
  h("details", { class: `card ${name}`, ontoggle: ({ target }) => target.children.length < 2 && target.append(draw()) }, h("summary", {}, title));

// A bar of a range leads to its own hour or day.
export const periodOptions = (state, periods) => ({
  periods,
  link: (at) => href({ ...state, day: periods[at].day, hour: periods[at].hour ?? state.hour }),
});

export const hourOptions = (state) => ({
  link: (hour) => href({ ...state, hour: state.hour === String(hour) ? null : hour }),
  chosen: chosenHours(state.hour),
});

const hourly = (state, hours) => [
  hourBars(hours.map((hour) => hour.packets), unitOf(state), hourOptions(state)),
  hourBars(hours.map((hour) => hour.cells), "links", hourOptions(state)),
];
