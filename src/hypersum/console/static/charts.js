// Small SVG charts. Every mark has its exact value as a tooltip.

import { exact, h, short, svg, twoDigits } from "./dom.js";

const RAMP = [[30, 41, 82], [44, 82, 150], [38, 148, 172], [96, 204, 152], [236, 226, 110], [255, 250, 224]];

// The colour for a share from 0 to 1. Lightness only rises, so it reads without colour vision.
export function shade(share) {
  const place = Math.min(Math.max(share, 0), 1) * (RAMP.length - 1);
  const low = Math.min(Math.floor(place), RAMP.length - 2);
  return `rgb(${RAMP[low].map((value, i) => Math.round(value + (RAMP[low + 1][i] - value) * (place - low)))})`;
}

export const logShare = (value, least, most) => (most > least ? Math.log(value / least) / Math.log(most / least) : 0.6);

export const legend = (least, most, unit) =>
  h("div", { class: "legend" }, exact(least),
    h("i", { style: { background: `linear-gradient(to right, ${RAMP.map((colour) => `rgb(${colour})`)})` } }),
    `${exact(most)} ${unit}`);

const label = (x, y, anchor, text) => svg("text", { x, y, "text-anchor": anchor }, text);
const rule = (x1, x2, y) => svg("line", { x1, x2, y1: y, y2: y });

// Tells the hours that a filter such as "3,9-14" keeps.
export function chosenHours(text) {
  const spans = (text?.trim() || "0-23").split(",").map((span) => span.split("-").map(Number));
  return (hour) => spans.some((span) => span[0] <= hour && hour <= span.at(-1));
}

// One bar an hour. `link` gives the address that a bar leads to, `chosen` the bars to keep bright, and
// `most` the top of the scale.
export function hourBars(values, unit, { link, chosen = () => true, height = 146, most = 1, periods } = {}) {
  const [left, right, top, bottom] = [44, 480, 22, height - 18];
  most = Math.max(...values, most, 1);
  const step = (right - left) / values.length;
  const gap = Math.min(2, step / 4);
  const periodName = ({ day, hour }) => (hour === null ? day : `${day} ${twoDigits(hour)}:00`);
  const tick = ({ day, hour }) => (hour === null ? day.slice(5) : twoDigits(hour));
  const y = (value) => bottom - ((bottom - top) * value) / most;
  return svg("svg", { viewBox: `0 0 ${right} ${height}`, class: "chart", role: "img", "aria-label": `${unit} by hour` },
    label(left, 11, "start", unit),
    [0, most].map((value) => [rule(left, right, y(value)), label(left - 6, y(value) + 3, "end", short(value))]),
    values.map((value, hour) => {
      const x = left + hour * step;
      const size = value ? Math.max(bottom - y(value), 1) : 0;
      // The page's state may have changed since, as when a kind of finding is chosen.
      const onclick = ({ currentTarget: bar }) => bar.hasAttribute("href") && bar.setAttribute("href", link(hour));
      return svg("a", { href: link?.(hour), onclick, class: chosen(hour) ? "bar" : "bar faded" },
        svg("title", {}, `${periods ? periodName(periods[hour]) : `${twoDigits(hour)}:00`} UTC: ${exact(value)} ${unit}`),
        svg("rect", { class: "target", x, y: top, width: step, height: bottom - top }),
        svg("rect", { x: x + gap, y: bottom - size, width: step - 2 * gap, height: size, rx: 1.5 }),
        hour % Math.ceil(values.length / 8) === 0 && label(x + step / 2, height - 4, "middle", tick(periods?.[hour] ?? { hour })));
    }));
}

// One bar for each minute that has packets, from the first of those to the last.
export function minuteBars(entries, unit) {
  const [left, right, top, bottom] = [44, 480, 22, 128];
  const minuteOf = ({ time }) => Date.parse(time) / 60_000;
  const first = minuteOf(entries[0]);
  const step = (right - left) / Math.max(minuteOf(entries.at(-1)) - first + 1, 60);
  const peak = entries.reduce((best, entry) => (entry[unit] > best[unit] ? entry : best));
  const bar = (entry) => `M${left + (minuteOf(entry) - first + 0.5) * step} ${bottom}v${((top - bottom) * entry[unit]) / (peak[unit] || 1)}`;
  const name = ({ time }) => time.slice(5, 16).replace("T", " ");
  return svg("svg", { viewBox: `0 0 ${right} 146`, class: "chart", role: "img", "aria-label": `${unit} by minute` },
    label(left, 11, "start", `${unit}: at most ${exact(peak[unit])}, at ${name(peak)} UTC`),
    [[0, bottom], [peak[unit], top]].map(([value, y]) => [rule(left, right, y), label(left - 6, y + 3, "end", short(value))]),
    svg("path", { d: entries.map(bar).join(""), "stroke-width": Math.max(0.8 * step, 0.5) }),
    label(left, 142, "start", name(entries[0])),
    minuteOf(entries.at(-1)) - first >= 59 && label(right, 142, "end", name(entries.at(-1))));
}

// Addresses in each doubling of degree, on logarithmic axes, with the fitted Zipf-Mandelbrot law.
export function degreePlot({ bins, alpha, delta }, noun) {
  const [left, right, top, bottom] = [40, 250, 10, 172];
  const decades = Math.max(Math.ceil(Math.log10(Math.max(...bins.map((bin) => bin[2])))), 1);
  const x = (degree) => left + 6 + ((right - left - 12) * Math.log2(degree)) / Math.max(bins.length - 1, 1);
  const y = (count) => bottom - ((bottom - top) * Math.log10(count)) / decades;
  const powers = (most, every) => Array.from({ length: Math.floor(most / every) + 1 }, (_, i) => 10 ** (i * every));
  const fitted = alpha == null ? [] : fit(bins, alpha, delta).filter(([, count]) => count >= 1);
  const widest = Math.log10(bins.at(-1)[0]);
  return h("figure", {},
    svg("svg", { viewBox: "0 0 260 190", class: "chart", role: "img", "aria-label": `${noun} by degree` },
      powers(decades, Math.ceil(decades / 5)).map((count) =>
        [rule(left, right, y(count)), label(left - 6, y(count) + 3, "end", short(count))]),
      powers(widest, Math.ceil(widest / 5) || 1).map((degree) => label(x(degree), 186, "middle", short(degree))),
      svg("polyline", { class: "fit", points: fitted.map(([degree, count]) => [x(degree), y(count)]).join(" ") }),
      bins.filter((bin) => bin[2]).map(([least, most, count]) =>
        svg("circle", { cx: x(least), cy: y(count), r: 3.2 },
          svg("title", {}, `${exact(count)} ${noun} with ${exact(least)} to ${exact(most)} peers`)))),
    h("figcaption", {}, `${noun} by number of peers`, alpha != null && h("div", {}, `fit: α ${alpha.toFixed(2)}, δ ${delta.toFixed(2)}`)));
}

function fit(bins, alpha, delta) {
  const masses = bins.map(([least, most]) => {
    const parts = Math.min(most - least + 1, 64);
    const step = (most - least + 1) / parts;
    let mass = 0;
    for (let i = 0.5; i < parts; i++) mass += step * (least - 0.5 + i * step + delta) ** -alpha;
    return mass;
  });
  const scale = bins.reduce((sum, bin) => sum + bin[2], 0) / masses.reduce((sum, mass) => sum + mass);
  return bins.map(([least], i) => [least, masses[i] * scale]);
}
