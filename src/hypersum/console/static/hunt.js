// The hunt, and the page of one address. `panel(name)` fetches from the one pinned version.

import { degreePlot, hourBars, ranking } from "./charts.js";
import { card, empty, figures, h, later } from "./dom.js";
import { heatMap } from "./heat.js";
import { addressHref, go, href } from "./link.js";

const FILTERS = { hour: "Hours", src: "Sources", dst: "Destinations", either: "Either end", exclude: "Exclude" };
const LISTS = {
  "fan-out": "Most destinations",
  "fan-in": "Most sources",
  "src-packets": "Most packets sent",
  "dst-packets": "Most packets received",
  links: "Busiest links",
};

const address = (state, text) => h("a", { class: "address", href: addressHref(state, text), title: text }, text);

const ranked = (state, entries) => ranking(entries.map((entry) =>
  [entry.address ? address(state, entry.address) : [address(state, entry.src), " → ", address(state, entry.dst)], entry.value]));

export function huntView(state, panel) {
  const overview = panel("overview");
  const part = (draw) => later(overview.then(draw));
  return [
    filters(state),
    part(({ totals, stats }) => figures(
      ["Packets", totals.packets], ["Links", stats.n_links], ["Sources", stats.n_sources],
      ["Destinations", stats.n_destinations], ["Largest fan-out", stats.max_fan_out],
      ["Largest fan-in", stats.max_fan_in], ["Unaddressed", totals.unaddressed])),
    h("div", { class: "columns" },
      card("heat", "Packets from sources (down) to destinations (across)",
        later(panel("heat", { rows: state.rows, columns: state.columns }).then((map) => heatMap(state, map)))),
      h("div", { class: "stack" },
        card("hours", "Packets and links by hour", later(panel("hourly", { hour: null }).then((hours) => hourly(state, hours)))),
        card("degrees", "Degrees", part(({ degrees }) =>
          [degreePlot(degrees.fan_out, "sources"), degreePlot(degrees.fan_in, "destinations")]))),
      card("findings", "Findings of the whole day", later(panel("findings", { hour: null, src: null, dst: null, either: null }).then((found) => findings(state, found))))),
    h("div", { class: "lists" }, Object.entries(LISTS).map(([by, title]) =>
      card(by, title, part(({ top }) => ranked(state, top[by]))))),
  ];
}

function filters(state) {
  const apply = (event) => {
    event.preventDefault();
    go({ ...state, ...Object.fromEntries(new FormData(event.target)) });
  };
  return h("form", { class: "filters", onsubmit: apply },
    Object.entries(FILTERS).map(([name, label]) => h("label", {}, label,
      h("input", { name, value: state[name], placeholder: name === "hour" ? "0-23" : "addresses, prefixes" }))),
    h("button", { class: "primary" }, "Apply"),
    h("a", { class: "button", href: href({ day: state.day, version: state.version }) }, "Clear"));
}

function hourly(state, hours) {
  const spans = (state.hour || "0-23").split(",").map((span) => span.split("-").map(Number));
  const options = {
    link: (hour) => href({ ...state, hour: state.hour === String(hour) ? null : hour }),
    chosen: (hour) => spans.some((span) => span[0] <= hour && hour <= span.at(-1)),
  };
  return [
    hourBars(hours.map((hour) => hour.packets), "packets", options),
    hourBars(hours.map((hour) => hour.cells), "links", options),
  ];
}

function findings(state, { found, notes }) {
  const list = h("ol", {}, found.map(({ kind, address: subject, why, command }) =>
    h("li", {},
      h("span", { class: `badge ${kind}` }, kind),
      kind === "quiet-tap" ? h("a", { href: href({ view: "filling", day: state.day }) }, subject) : address(state, subject),
      h("p", {}, why),
      h("code", {}, command))));
  return [found.length ? list : empty("Nothing stands out."), ...notes.map((note) => h("footer", {}, note))];
}

export function hostView(state, panel) {
  const { day, version } = state;
  return later(panel("host", { address: state.address, hour: null }).then((host) => {
    const series = (field, unit, end) => hourBars(host.hours.map((hour) => hour[field]), unit,
      { height: 110, link: (hour) => href({ day, version, hour, [end]: host.address }) });
    const explore = (text, end) => h("a", { class: "button", href: href({ day, version, [end]: host.address }) }, text);
    const { sent, destinations, received, sources } = host.total;
    return [
      h("div", { class: "title" }, h("h1", {}, host.address), explore("Hunt in its row", "src"), explore("Hunt in its column", "dst")),
      figures(["Packets sent", sent], ["Destinations", destinations], ["Packets received", received], ["Sources", sources]),
      h("div", { class: "sides" },
        card("hours", "Packets sent, and destinations, by hour", series("sent", "packets", "src"), series("destinations", "destinations", "src")),
        card("hours", "Packets received, and sources, by hour", series("received", "packets", "dst"), series("sources", "sources", "dst")),
        card("peers", "Sent most to", ranked(state, host.top_destinations)),
        card("peers", "Received most from", ranked(state, host.top_sources))),
    ];
  }));
}
