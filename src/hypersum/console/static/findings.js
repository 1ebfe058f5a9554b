// A day's findings, with their number and a filter by kind.

import { empty, exact, h } from "./dom.js";
import { href, isRange, scope, settle } from "./link.js";
import { addressLink, exportButtons } from "./lists.js";

const COLUMNS = {
  kind: "kind", address: "address", peer: "peer", hours_text: "hours", recurring: "recurring",
  direction: "direction", value: "value", baseline: "baseline", why: "why", command: "command",
};

export function findingList(state, { found, notes, instead }) {
  const toggle = h("a", { class: "button", href: href({ ...state, all: state.all ? null : "1" }) }, state.all ? "Only what is new" : "Also what recurs");
  const remarks = [...notes.map((note) => h("footer", {}, note)), h("footer", {}, toggle)];
  if (!found.length) return [empty(`There are ${instead}.`), ...remarks];
  const kinds = Map.groupBy(found, (finding) => finding.kind);
  const chosen = () => kinds.get(state.kind) ?? found;
  const items = h("ol");
  const count = h("span", { class: "count" });
  const draw = () => {
    const recurring = chosen().filter((finding) => finding.recurring).length;
    count.textContent = `${exact(chosen().length)} finding${chosen().length === 1 ? "" : "s"}${recurring ? `, ${exact(recurring)} recurring` : ""}`;
    items.replaceChildren(...chosen().map((finding) => item(wholeDay(state, finding), finding, isRange(state.day))));
  };
  const choose = (event) => {
    state.kind = event.target.value;
    settle(state);
    draw();
  };
  draw();
  return [
    h("div", { class: "tools" }, count,
      h("select", { "aria-label": "Kind", onchange: choose }, h("option", { value: "" }, "All kinds"),
        [...kinds].map(([kind, all]) => h("option", { value: kind, selected: kind === state.kind }, `${kind} (${exact(all.length)})`))),
      exportButtons(`${state.day}-findings`, isRange(state.day) ? { day: "day", ...COLUMNS } : COLUMNS, chosen)),
    h("div", { class: "rows" }, items, remarks),
  ];
}

// A finding is of the whole day, so the other filters might hide it from the page that it leads to.
const wholeDay = ({ version, exclude }, { day }) => ({ day, version, exclude });

const item = (state, { kind, address, peer, hours, hours_text, recurring, direction, why, command, sent_bytes, received_bytes, services, taps, start, rate }, namesDay) =>
  h("li", {},
    h("span", { class: `badge ${kind}` }, kind), " ",
    kind === "quiet-tap" ? h("a", { href: href({ view: "filling", ...scope(state), version: null }) }, address) : addressLink(state, address),
    peer && [" and ", addressLink(state, peer)], " ",
    h("span", { class: "when" }, namesDay && `${state.day}, `, `hour${hours.length === 1 ? "" : "s"} ${hours_text}`, direction && ` · ${direction}`, recurring && " · recurring"),
    h("p", {}, [why, start && `It began at ${start.slice(11, 16)}`, rate && `${rate} packets a second ${start ? "in its busiest minute" : "on average over its hours"}`,
      sent_bytes != null && `In those hours it sent ${exact(sent_bytes)} bytes and received ${exact(received_bytes)}`,
      services.length && `Services: ${services.join(", ")}`, taps.length && `Taps: ${taps.join(", ")}`].filter(Boolean).join(". ")),
    h("code", {}, command));
