// The prefix-by-prefix heat map. Sources run down and destinations across, as in the matrix.

import { legend, logShare, shade } from "./charts.js";
import { exact, h, svg } from "./dom.js";
import { field as input, mistake, submitTo } from "./filters.js";
import { breakable } from "./fitting.js";
import { go, href, unitOf } from "./link.js";

const ZOOM_BITS = 4;
const [LEFT, TOP, SIZE] = [18, 18, 512];

function addressText(value, width) {
  if (width === 32) return [24n, 16n, 8n, 0n].map((shift) => (value >> shift) & 255n).join(".");
  const full = value.toString(16).padStart(32, "0").match(/..../g).join(":");
  return new URL(`http://[${full}]`).hostname.slice(1, -1); // The browser knows the short form.
}

export function heatMap(state, { width, axes, cells }) {
  // Each of these has one value for the rows, and one for the columns.
  const sides = axes.map(({ bits, length }) => 2 ** (bits - length));
  const units = sides.map((side) => SIZE / side);
  const zoomed = axes.map(({ bits, length }) => Math.min(length + ZOOM_BITS, bits));
  const boxes = axes.map(({ bits }, axis) => 2 ** (bits - zoomed[axis]));
  // The prefix of length `size` around the `place`-th row (axis 0) or column (axis 1).
  const prefix = (axis, place, size = axes[axis].bits) => {
    const spare = BigInt(width - size);
    const first = ((BigInt(axes[axis].start) + (BigInt(place) << BigInt(width - axes[axis].bits))) >> spare) << spare;
    return addressText(first, width) + (size < width ? `/${size}` : "");
  };
  const around = (row, column, sizes) => ({ ...state, rows: prefix(0, row, sizes[0]), columns: prefix(1, column, sizes[1]) });

  const values = cells.map((cell) => cell[2]);
  const [least, most] = [Math.min(...values), Math.max(...values)];
  const packets = new Map(cells.map(([row, column, value]) => [`${row},${column}`, value]));
  const resting = `${exact(values.reduce((sum, value) => sum + value, 0))} ${unitOf(state)}. Click to zoom.`;
  const readout = h("p", { class: "readout" }, resting);
  const cursor = svg("rect", { class: "cursor", width: boxes[1] * units[1], height: boxes[0] * units[0] });
  const field = svg("rect", { class: "field", width: SIZE, height: SIZE });
  const under = (event) => {
    const { x, y, width: shown } = field.getBoundingClientRect();
    return [event.clientY - y, event.clientX - x].map((at, axis) => Math.min(Math.max(Math.floor((at / shown) * sides[axis]), 0), sides[axis] - 1));
  };
  const point = (event) => {
    const [row, column] = under(event);
    cursor.setAttribute("x", (column - (column % boxes[1])) * units[1]);
    cursor.setAttribute("y", (row - (row % boxes[0])) * units[0]);
    const value = packets.get(`${row},${column}`) ?? 0;
    readout.replaceChildren(h("span", {}, breakable(prefix(0, row)), " → ", breakable(prefix(1, column)), `: ${exact(value)} ${unitOf(state)}`));
  };
  const ticks = (axis) => sides[axis] < 4 ? [0] : width === 32 ? [0, 1, 2, 3] : [0, 2];
  const tick = (axis, quarter) => prefix(axis, (quarter * sides[axis]) / 4, width);
  const map = svg("svg", { viewBox: `${-LEFT} ${-TOP} ${LEFT + SIZE + 1} ${TOP + SIZE + 1}`, class: "chart map", role: "img", "aria-label": "Heat map" },
    ticks(1).map((quarter) => svg("text", { x: (quarter * SIZE) / 4, y: -6 }, tick(1, quarter))),
    ticks(0).map((quarter) =>
      svg("text", { transform: `translate(-6 ${(quarter * SIZE) / 4}) rotate(-90)`, "text-anchor": "end" }, tick(0, quarter))),
    svg("g", {
      onpointermove: point,
      onpointerleave: () => (readout.textContent = resting),
      onclick: (event) => go(around(...under(event), zoomed)),
    },
    field,
    cells.map(([row, column, value]) =>
      svg("rect", { x: column * units[1], y: row * units[0], width: units[1], height: units[0], fill: shade(logShare(value, least, most)) })),
    cursor));

  const lengths = axes.map(({ length }) => length);
  // A whole axis adds nothing to its filter. Otherwise the filter is narrowed to the window, never widened.
  const [src, dst] = axes.map(({ length, selected }, axis) => (length ? selected : state[["src", "dst"][axis]]));
  const inside = lengths.some(Boolean);
  const buttons = [
    inside && button("Out", around(0, 0, lengths.map((length) => Math.max(length - ZOOM_BITS, 0)))),
    inside && axes.every(({ selected }) => selected) && button("Select", { ...state, src, dst }),
  ];
  return [
    windowForm(state, lengths.map((length, axis) => prefix(axis, 0, length)), buttons),
    map,
    h("footer", {}, readout, cells.length > 0 && legend(least, most, "")),
  ];
}

const button = (text, target) => h("a", { class: "button", href: href(target) }, text);

// The map's controls, which stay when the map can't be drawn.
export function windowForm(state, [rows, columns], buttons, error) {
  const whole = (window) => ({ ...state, rows: window, columns: window });
  return h("form", { class: "window", onsubmit: submitTo(state) },
    input("rows", rows, error, { "aria-label": "Sources on the map" }), "→",
    input("columns", columns, error, { "aria-label": "Destinations on the map" }),
    h("button", { hidden: true }),
    buttons, button("IPv4", whole("0.0.0.0/0")), button("IPv6", whole("::/0")),
    mistake(error));
}
