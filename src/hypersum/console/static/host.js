// The page of one address, within the filters.

import { labels } from "./api.js";
import { chosenHours, hourBars } from "./charts.js";
import { card, figures, h, later } from "./dom.js";
import { breakable } from "./fitting.js";
import { periodOptions } from "./hunt.js";
import { href, inUnit, scope, unitOf } from "./link.js";
import { list } from "./lists.js";

export function hostView(state, { panel, each }) {
  const ask = (more) => panel("host", { address: state.address, each, ...more });
  const chosen = ask();
  // The charts keep the hours that the filter leaves out, faded.
  return later(Promise.all([chosen, state.hour && !each ? ask({ all_hours: 1 }) : chosen]).then(([host, { hours }]) => {
    const hunt = (end, more) => host.selected[end] && href({ view: "hunt", ...scope(state), [end]: host.selected[end], ...more });
    const series = (field, unit, end) => hourBars(hours.map((hour) => hour[field]), inUnit(state, unit),
      { height: 110, ...(each ? periodOptions(state, hours) : { link: (hour) => hunt(end, { hour }) || null, chosen: chosenHours(state.hour) }) });
    const explore = (text, end) => hunt(end) ? h("a", { class: "button", href: hunt(end) }, text) : null;
    const drill = (end, fields) => hunt(end) && h("footer", {}, h("a", { class: "button", href: hunt(end, { view: "drill", fields, service: null, count: null }) }, "Ports and bytes"));
    const peers = (key, end) => list(state, `${host.address}-${key}`, { address: end, value: unitOf(state) },
      (n) => ask({ n }).then((found) => ({ ...found, entries: found[key] })), Promise.resolve({ ...host, entries: host[key] }));
    const { sent, destinations, received, sources, sent_bytes, received_bytes } = host.total;
    return [
      h("div", { class: "title" }, h("h1", {}, breakable(host.address)), h("span", { class: "label" }, labels.get(host.address)),
        explore("Hunt in its row", "src"), explore("Hunt in its column", "dst")),
      figures([inUnit(state, "Packets sent"), sent], ["Destinations", destinations], [inUnit(state, "Packets received"), received], ["Sources", sources],
        ...(sent_bytes === null || unitOf(state) === "bytes" ? [] : [["Bytes sent", sent_bytes], ["Bytes received", received_bytes]])),
      ...(host.lack_of_bytes ? [h("footer", {}, `No bytes are shown: ${host.lack_of_bytes}.`)] : []),
      h("div", { class: "sides" },
        card("hours", inUnit(state, `Packets sent, and destinations, by ${each ?? "hour"}`), series("sent", "packets", "src"), series("destinations", "destinations", "src")),
        card("hours", inUnit(state, `Packets received, and sources, by ${each ?? "hour"}`), series("received", "packets", "dst"), series("sources", "sources", "dst")),
        card("peers", "Sent most to", peers("top_destinations", "dst"), drill("src", "dst,proto,dport") || null),
        card("peers", "Received most from", peers("top_sources", "src"), drill("dst", "src,proto,dport") || null)),
    ];
  }));
}
