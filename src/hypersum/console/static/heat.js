// The prefix-by-prefix heat map. Sources run down and destinations across, as in the matrix.

import { legend, logShare, shade } from "./charts.js";
import { exact, h, svg } from "./dom.js";
import { go, href } from "./link.js";

const ZOOM_BITS = 4;
const [LEFT, TOP, SIZE] = [18, 18, 512];

function addressText(value, width) {
  if (width === 32) return [24n, 16n, 8n, 0n].map((shift) => (value >> shift) & 255n).join(".");
  const full = value.toString(16).padStart(32, "0").match(/..../g).join(":");
  return new URL(`http://[${full}]`).hostname.slice(1, -1); // The browser knows the short form.
}

export function heatMap(state, { width, length, bits, starts, cells }) {
  const side = 2 ** (bits - length);
  const unit = SIZE / side;
  const zoomed = Math.min(length + ZOOM_BITS, bits);
  // The prefix of length `size` around the `place`-th row (axis 0) or column (axis 1).
  const prefix = (axis, place, size) => {
    const spare = BigInt(width - size);
    const first = ((BigInt(starts[axis]) + (BigInt(place) << BigInt(width - bits))) >> spare) << spare;
    return addressText(first, width) + (size < width ? `/${size}` : "");
  };
  const around = (row, column, size) => ({ ...state, rows: prefix(0, row, size), columns: prefix(1, column, size) });

  const values = cells.map((cell) => cell[2]);
  const [least, most] = [Math.min(...values), Math.max(...values)];
  const packets = new Map(cells.map(([row, column, value]) => [row * side + column, value]));
  const resting = `${exact(values.reduce((sum, value) => sum + value, 0))} packets. Click to zoom.`;
  const readout = h("p", { class: "readout" }, resting);
  const box = 2 ** (bits - zoomed);
  const cursor = svg("rect", { class: "cursor", width: box * unit, height: box * unit });
  const field = svg("rect", { class: "field", width: SIZE, height: SIZE });
  const under = (event) => {
    const { x, y, width: shown } = field.getBoundingClientRect();
    return [event.clientY - y, event.clientX - x].map((at) => Math.min(Math.max(Math.floor((at / shown) * side), 0), side - 1));
  };
  const point = (event) => {
    const [row, column] = under(event);
    cursor.setAttribute("x", (column - (column % box)) * unit);
    cursor.setAttribute("y", (row - (row % box)) * unit);
    const value = packets.get(row * side + column) ?? 0;
    readout.textContent = `${prefix(0, row, bits)} → ${prefix(1, column, bits)}: ${exact(value)} packets`;
  };
  const ticks = side < 4 ? [0] : width === 32 ? [0, 1, 2, 3] : [0, 2];
  const tick = (axis, quarter) => prefix(axis, (quarter * side) / 4, width);
  const map = svg("svg", { viewBox: `${-LEFT} ${-TOP} ${LEFT + SIZE + 1} ${TOP + SIZE + 1}`, class: "chart map", role: "img", "aria-label": "Heat map" },
    ticks.map((quarter) => [
      svg("text", { x: (quarter * SIZE) / 4, y: -6 }, tick(1, quarter)),
      svg("text", { transform: `translate(-6 ${(quarter * SIZE) / 4}) rotate(-90)`, "text-anchor": "end" }, tick(0, quarter)),
    ]),
    svg("g", {
      onpointermove: point,
      onpointerleave: () => (readout.textContent = resting),
      onclick: (event) => go(around(...under(event), zoomed)),
    },
    field,
    cells.map(([row, column, value]) =>
      svg("rect", { x: column * unit, y: row * unit, width: unit, height: unit, fill: shade(logShare(value, least, most)) })),
    cursor));

  const [rows, columns] = [prefix(0, 0, length), prefix(1, 0, length)];
  const jump = (event) => {
    event.preventDefault();
    go({ ...state, ...Object.fromEntries(new FormData(event.target)) });
  };
  const button = (text, target) => h("a", { class: "button", href: href(target) }, text);
  const whole = (window) => ({ ...state, rows: window, columns: window });
  return [
    h("form", { class: "window", onsubmit: jump },
      h("input", { name: "rows", value: rows, "aria-label": "Sources on the map" }), "→",
      h("input", { name: "columns", value: columns, "aria-label": "Destinations on the map" }),
      h("button", { hidden: true }),
      length > 0 && button("Out", around(0, 0, Math.max(length - ZOOM_BITS, 0))),
      length > 0 && button("Select", { ...state, src: rows, dst: columns }),
      button("IPv4", whole(null)), button("IPv6", whole("::/0"))),
    map,
    h("footer", {}, readout, cells.length > 0 && legend(least, most, "")),
  ];
}
