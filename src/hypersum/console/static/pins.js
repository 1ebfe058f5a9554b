// A pin is one snapshot of a day, which all of a page's panels read. It has:
//   query, panel(name)   how to ask for its figures
//   badge, notes         what it is, and its caveats, both kept true by `check`
//   check(days)          `{deleted}` or `{newer}`, if it isn't the day's current version
//   succeed(old, days)   takes over the notice of a deletion from the pin that it replaces
//   isBehind(days)       whether its page should be opened again,
//   isWrong(days)        and whether that can't wait

import { get } from "./api.js";
import { caveats, h } from "./dom.js";
import { filtersOf, isRange } from "./link.js";

const find = (days, day) => days.find((each) => each.day === day);

export const differ = (one, other) => JSON.stringify(one) !== JSON.stringify(other);

// "So far" ends when the day has, and all of it is published. After an early publication every snapshot is a version.
const isWhole = (day) => Boolean(day?.version && day.ended && !day.unpublished);

const wasDeleted = (then, now) => Boolean(then) && (!now || now.life !== then.life || now.version < then.version);

// Filling reads no one snapshot, so its pin only notices a deletion.
export function pinLife(day, days) {
  let then = find(days, day);
  let deleted = false;
  const check = (all) => {
    deleted ||= wasDeleted(then, find(all, day));
    then = find(all, day);
    return { deleted };
  };
  return { day, check, isDeleted: () => deleted };
}

export async function pinDay(day, version, state, days, signal) {
  const known = find(days, day);
  if (known?.version === 0) version ||= "so-far";
  else if (version === "so-far" && isWhole(known)) version = null;
  // A page shows its caveats, so it passes over missing days. A range reads those that still fill too.
  const filters = { ...filtersOf(state), skip_missing: 1 };
  const ask = () => get("pin", { day, version, ...filters }, signal);
  let pin = await ask();
  if (isRange(day) && !version && pin.skipped.some((name) => find(days, name))) {
    [day, version] = [pin.day, "so-far"];
    pin = await ask();
  }
  const soFar = version === "so-far";
  const query = { day: pin.day, version: soFar ? version : pin.version?.toString(), snapshot: pin.snapshot };
  const name = soFar ? `so far · ${pin.files} file${pin.files === 1 ? "" : "s"}` : pin.each ? "newest versions" : `version ${pin.version}`;
  const badge = h("span", { class: "badge" });
  const then = find(days, pin.day);
  const notes = h("div", {}, caveats(pin.caveats));
  let marks = then?.marks;
  let failed = false;
  let isReborn = false; // Its day was deleted while the page was open, and this is what came after.

  // A page that is in use isn't drawn again, but a new caveat can't wait. The first of "so far" names a snapshot.
  const addCaveats = async () => {
    const again = await get("pin", { day: pin.day, version: query.version, ...filters }, signal);
    const fresh = again.caveats.slice(Number(soFar));
    notes.append(...caveats(fresh.filter((text) => ![...notes.children].some((shown) => shown.textContent === text))));
  };
  const isWrong = (all) => {
    const now = find(all, pin.day);
    return wasDeleted(then, now) || (soFar ? isWhole(now) && differ(now, then) : differ(now?.marks, then?.marks));
  };
  return {
    ...pin,
    query,
    badge,
    notes,
    panel: (panel, more = {}) => get(panel, { ...query, ...filters, ...more }, signal).catch((error) => {
      failed ||= error.status !== 400; // Only a mistake in the question is sure to fail again.
      throw error;
    }),
    check(all) {
      const now = find(all, pin.day);
      const deleted = wasDeleted(then, now);
      if (!deleted && differ(marks, (marks = now?.marks))) addCaveats().catch(() => (marks = null));
      const newer = !deleted && !soFar && now?.version > pin.version && now.version;
      const text = `${isReborn && !deleted ? "deleted, now " : ""}${name}${deleted ? ", deleted" : newer ? ", superseded" : ""}`;
      if (badge.textContent !== text) badge.textContent = text;
      badge.classList.toggle("unfinished", Boolean(soFar || deleted || newer || isReborn));
      return { deleted: deleted || isReborn, newer };
    },
    succeed(old, all) {
      isReborn = old?.day === pin.day && Boolean(old.check(all).deleted);
    },
    isWrong,
    isBehind: (all) => failed || isWrong(all) || (pin.each ? differ(all, days) : soFar && differ(find(all, pin.day), then)),
  };
}
