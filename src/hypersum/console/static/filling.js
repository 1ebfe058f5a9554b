// The day as it fills. It reloads itself until the reader leaves.

import { get } from "./api.js";
import { legend, logShare, shade } from "./charts.js";
import { card, caveats, clock, empty, exact, failure, figures, h, table, twoDigits } from "./dom.js";
import { href, scope } from "./link.js";

const RELOAD_MS = 3000;

export async function fillingView(state, badge, pin, signal) {
  const page = h("div");
  let shown;
  const load = async () => {
    const day = await get("filling", { day: state.day }, signal);
    // Drawing the same again would close tooltips and drop the reader's selection.
    if (shown === (shown = JSON.stringify([day, pin.isDeleted()]))) return;
    const later = day.later_files ? `, and ${exact(day.later_files)} later file${day.later_files === 1 ? "" : "s"}` : "";
    const name = day.version ? `version ${day.version}${later}` : "not published";
    badge.textContent = pin.isDeleted() ? `deleted, now ${name}` : name;
    badge.classList.toggle("unfinished", pin.isDeleted() || !day.version || day.later_files > 0 || day.is_short);
    page.replaceChildren(h("div", {}, draw(state, day)));
  };
  const reload = async () => {
    if (signal.aborted || !page.isConnected) return;
    if (!document.hidden) {
      await load().catch((error) => {
        shown = null;
        page.lastChild.classList.add("stale");
        page.replaceChildren(failure(error), page.lastChild);
      });
    }
    setTimeout(reload, RELOAD_MS);
  };
  await load();
  setTimeout(reload, RELOAD_MS);
  return page;
}

function draw(state, day) {
  const { included, pending } = day.totals;
  const taken = day.snapshot_s && clock(day.snapshot_s * 1000);
  return [
    caveats([...day.caveats, day.waiting_for, ...day.health.map((reason) => reason.message)].filter(Boolean)),
    figures(
      ["Packets included", included.packets], ["Windows included", included.windows], ["Files included", included.files],
      ["Packets waiting", pending.packets], ["Windows waiting", pending.windows],
      ["Newest snapshot", taken ? h("a", { href: href({ ...scope(state), version: "so-far" }) }, taken) : "none"]),
    h("div", { class: "board" },
      card("taps", "Packets included, by tap and hour", tapGrid(day.taps, day.version ? "no sign-off" : "awaited")),
      h("div", { class: "stack" },
        card("nodes", "Nodes", nodes(day.nodes)),
        card("close", day.close ? `The close of ${day.close.day}, version ${day.close.version}` : "The last close",
          timeline(day.close?.timeline ?? [])),
        card("files", "Newest files", table(["Tap", "File", "Windows", "State", "Packets"], day.files.map((file) =>
          [file.tap, file.name, file.windows && `#${file.windows}`, file.state, file.packets]))))),
  ];
}

function tapGrid(taps, unsigned) {
  if (!taps.length) return empty("The store has no packets of this day.");
  const values = taps.flatMap((tap) => tap.packets).filter(Boolean);
  const [least, most] = [Math.min(...values), Math.max(...values)];
  const cell = (tap, packets, hour) => {
    const waiting = tap.pending_windows[hour];
    return h("i", {
      class: waiting > 0 && "waiting",
      title: `${tap.name}, ${twoDigits(hour)}:00 UTC: ${exact(packets)} packets included, ${exact(waiting)} windows waiting`,
      style: packets ? { backgroundColor: shade(logShare(packets, least, most)) } : {},
    });
  };
  return [
    h("div", { class: "grid" },
      h("span"), taps[0].packets.map((_, hour) => h("small", { class: hour % 6 ? "minor hour" : "hour" }, twoDigits(hour))), h("span"), h("span"),
      taps.map((tap) => [
        h("span", { class: "name", title: tap.name }, tap.name),
        tap.packets.map((packets, hour) => cell(tap, packets, hour)),
        h("b", {}, exact(tap.packets.reduce((sum, packets) => sum + packets))),
        h("small", { class: tap.awaited && "awaited" }, tap.signed_off ? "signed off" : tap.awaited ? unsigned : ""),
      ])),
    h("footer", {}, h("span", { class: "key" }, h("i", { class: "waiting" }), "acknowledged, not yet included"),
      values.length > 0 && legend(least, most, "packets")),
  ];
}

function nodes(all) {
  if (!all) return empty("This store is a folder, with no nodes.");
  const count = (state) => all.filter((node) => node.state === state).length;
  const describe = ({ id, zone, state, coordinator, used_bytes }) =>
    [id, zone, state, coordinator && "coordinator", used_bytes != null && `${exact(used_bytes)} bytes used`].filter(Boolean).join(", ");
  return [
    h("div", { class: "machines" }, all.map((node) =>
      h("i", { class: `${node.state} ${node.coordinator ? "coordinator" : ""}`, title: describe(node) }))),
    h("p", { class: "readout" }, ["in", "down", "draining", "out"].filter(count).map((state) => `${count(state)} ${state}`).join(", ")),
  ];
}

function timeline(steps) {
  if (!steps.length) return empty("No close has been timed.");
  const ordered = steps.toSorted((a, b) => a[1] - b[1]);
  const percent = (seconds) => `${(100 * seconds) / (ordered.at(-1)[1] || 1)}%`;
  return h("div", { class: "steps" }, ordered.map(([name, end], i) => {
    const start = i ? ordered[i - 1][1] : 0;
    return [
      h("span", {}, name),
      h("div", {}, h("i", { style: { marginLeft: percent(start), width: percent(end - start) } })),
      h("b", {}, `${end.toFixed(2)} s`),
    ];
  }));
}
