// Two days side by side, under the same filters, and the links that differ between them.

import { hourBars } from "./charts.js";
import { card, caveats, empty, exact, h, later, table } from "./dom.js";
import { field, submitTo, withEdits } from "./filters.js";
import { dayOptions } from "./frame.js";
import { headline, hourOptions, periodOptions } from "./hunt.js";
import { go, href, inUnit, scope, unitOf } from "./link.js";
import { FIRST_ROWS, list } from "./lists.js";

// Two versions of one day differ only in their names.
const sideNames = (pin, other) => [pin, other].map(({ day, name }) => (pin.day === other.day ? `${day}, ${name}` : day));

export const comparedNotes = (pin, other) =>
  sideNames(pin, other).map((name, i) => h("div", { class: "side-notes" }, h("h2", {}, `Caveats of ${name}`), [pin, other][i].notes));

export function compareView(state, pin, other, days) {
  if (!other) return [comparedTitle(state, days), empty("There is no other day to compare with yet.")];
  const both = (name, more) => Promise.all([pin, other].map(({ panel }) => panel(name, more)));
  const names = sideNames(pin, other);
  // A range has a bar for each of its own periods, in order of time.
  const each = ["day", "hour"].find((period) => [pin.each, other.each].includes(period));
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
      card("totals", "Totals", later(both("overview").then((found) => totals(names, found.map((side) => headline(state, side)))))),
      card("hours", inUnit(state, `Packets by ${each ?? "hour"}`), later((each ? both("series", { each }) : both("hourly")).then((series) => {
        const most = Math.max(...series.flat().map((hour) => hour.packets));
        return series.map((hours, i) => hourBars(hours.map((hour) => hour.packets), `${unitOf(state)} on ${names[i]}`,
          { ...(each ? periodOptions(scope([state, swapped][i]), hours) : hourOptions(state)), most, height: 90 }));
      })))),
    h("div", { class: "changes" },
      changes("changed", "Links that changed most", null, { packets: unitOf(state), against: "against", change: "change" }),
      changes("new", `New: not on ${names[1]}`, "new", { packets: unitOf(state) }),
      // Their addresses lead to the day that has them.
      changes("gone", `Gone: only on ${names[1]}`, "gone", { against: unitOf(state) }, swapped)),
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

function totals(names, [now, before]) {
  const signed = (number, text) => `${number > 0 ? "+" : ""}${text}`;
  return table(["", ...names, "Change", ""], now.map(([label, value], i) => {
    const change = value - before[i][1];
    return [label, value, before[i][1], signed(change, exact(change)), before[i][1] ? signed(change, `${((100 * change) / before[i][1]).toFixed(1)}%`) : ""];
  }));
}
