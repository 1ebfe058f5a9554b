// Two days side by side, under the same filters, and the links that differ between them.

import { hourBars } from "./charts.js";
import { card, caveats, empty, exact, h, later, table } from "./dom.js";
import { field, submitTo, withEdits } from "./filters.js";
import { dayOptions } from "./frame.js";
import { headline, hourOptions } from "./hunt.js";
import { go, href, inUnit, unitOf } from "./link.js";
import { FIRST_ROWS, list } from "./lists.js";

export function compareView(state, pin, other, days) {
  if (!other) return [comparedTitle(state, days), empty("There is no other day to compare with yet.")];
  const both = (name) => Promise.all([pin, other].map(({ panel }) => panel(name)));
  const against = Object.fromEntries(Object.entries(other.query).map(([name, value]) => [`against_${name}`, value]));
  const changes = (name, title, only, columns, from = state) => {
    const load = (n) => pin.panel("changes", { ...against, only, n });
    const first = load(FIRST_ROWS);
    return card(name, title, later(first.then(({ scaled, caveats: told = [] }) => [
      ...caveats(told.filter(({ kind }) => kind === "no_tap").map(({ text }) => text.replace("`against`", "The other side"))),
      ...caveats(scaled && columns.against ? [`${scaled.replace("`against`", "The other side")}. The totals and charts are not.`] : []),
      list(from, `${name}-${only === "gone" ? state.day : other.day}`, { src: "src", dst: "dst", ...(scaled ? asScaled(columns) : columns) }, load, first),
    ])));
  };
  const swapped = { ...state, day: other.day, version: state.against_version, against: state.day, against_version: state.version };
  return [
    comparedTitle(state, days, null, other.badge, h("a", { class: "button", href: href(swapped) }, "Swap")),
    h("div", { class: "sides" },
      card("totals", "Totals", later(both("overview").then((found) => totals(pin, other, found.map((each) => headline(state, each)))))),
      card("hours", inUnit(state, "Packets by hour"), later(both("hourly").then((series) => {
        const most = Math.max(...series.flat().map((hour) => hour.packets));
        return series.map((hours, i) => hourBars(hours.map((hour) => hour.packets), `${unitOf(state)} on ${[pin, other][i].day}`,
          { ...hourOptions(state), most, height: 90 }));
      })))),
    h("div", { class: "changes" },
      changes("changed", "Links that changed most", null, { packets: unitOf(state), against: "against", change: "change" }),
      changes("new", `New: not on ${other.day}`, "new", { packets: unitOf(state) }),
      // Their addresses lead to the day that has them.
      changes("gone", `Gone: only on ${other.day}`, "gone", { against: unitOf(state) }, swapped)),
  ];
}

// The other side is a day from the menu, or a range that is typed. `error` is a mistake in that range.
export function comparedTitle(state, days, error, ...more) {
  const choose = (event) => go({ ...withEdits(state), against: event.target.value, against_version: null });
  const listed = days.filter(({ day }) => day !== state.day || day === state.against);
  return h("div", { class: "title compared" }, h("h1", {}, state.day), "against",
    h("select", { "aria-label": "Against", onchange: choose }, dayOptions(listed, error ? null : state.against)),
    h("form", { onsubmit: submitTo(state) }, field("against", error ? state.against : "", error,
      { placeholder: "7d, 36h, A..B", "aria-label": "A range to compare with", required: true })),
    more);
}

// The headings say it, since they go into an export too.
const asScaled = (columns) =>
  Object.fromEntries(Object.entries(columns).map(([key, heading]) => [key, key === "packets" ? heading : `${heading}_scaled`]));

function totals(pin, other, [now, before]) {
  const signed = (number, text) => `${number > 0 ? "+" : ""}${text}`;
  return table(["", pin.day, other.day, "Change", ""], now.map(([label, value], i) => {
    const change = value - before[i][1];
    return [label, value, before[i][1], signed(change, exact(change)), before[i][1] ? signed(change, `${((100 * change) / before[i][1]).toFixed(1)}%`) : ""];
  }));
}
