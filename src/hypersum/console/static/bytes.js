// What the table has within the filters: the four sums, by service, by tap and by minute, and who has most bytes.

import { minuteBars } from "./charts.js";
import { card, caveats, empty, exact, figures, h, later } from "./dom.js";
import { unitOf } from "./link.js";
import { list } from "./lists.js";

const hints = ({ service }, totals) => (/^\s*\d+\s*$/.test(service) && !totals.packets
  ? [`${service} is the number of an IP protocol. For a port, write tcp/${service.trim()} or udp/${service.trim()}.`] : []);

export function bytesView(state, { panel }) {
  const unit = unitOf(state) === "packets" ? "bytes" : unitOf(state);
  const ranked = (by, title, columns) => card("peers", title, list(state, by, columns, (n) => panel("bytes", { by, n })));
  // Minutes are kept only by tap and by destination.
  const hasMinutes = !["src", "either", "exclude", "not_src", "new_since", "service"].some((name) => state[name]?.trim());
  const minutes = () => [
    card("minutes", `${unit[0].toUpperCase()}${unit.slice(1)} by minute`, later(panel("minutes").then(({ entries }) =>
      (entries.length ? minuteBars(entries, unit) : empty("Nothing."))))),
    card("minutes", "Busiest minutes", list(state, "minutes", { time: "minute", packets: "packets", [unit]: unit },
      (n) => panel("minutes", { sort: unit, n }))),
  ];
  return later(panel("bytes").then(({ totals, bytes, opens, accepts, lacks }) => {
    const sums = { packets: "packets", ...(!lacks && { opens: "opens", accepts: "accepts" }), bytes: "bytes" };
    return [
      ...caveats(hints(state, totals)),
      figures(["Bytes", bytes], ["Packets", totals.packets], ["Links", totals.cells], ...(lacks ? [] : [["Opens", opens], ["Accepts", accepts]])),
      totals.unaddressed > 0 && h("footer", {}, `These totals include ${exact(totals.unaddressed)} unaddressed packets and their bytes.`),
      lacks && h("footer", {}, `${lacks}. The same goes for accepts, taps and minutes.`),
      h("div", { class: "sides" },
        ranked("service", "Services", { service: "service", ...sums }),
        !lacks && ranked("tap", "Taps", { tap: "tap", ...sums }),
        ranked(`src-${unit}`, `Most ${unit} sent`, { address: "src", value: unit }),
        ranked(`dst-${unit}`, `Most ${unit} received`, { address: "dst", value: unit }),
        ranked(`link-${unit}`, "Largest links", { src: "src", dst: "dst", value: unit }),
        !lacks && hasMinutes && minutes()),
    ].filter(Boolean);
  }));
}
