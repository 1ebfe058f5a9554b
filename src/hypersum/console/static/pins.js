// A pin is one snapshot of each of some days, which all of a page's panels read. It has:
//   query, panel(name)   how to ask for its figures
//   name                 which version it is
//   badge, notes         that name, and its caveats, both kept true by `check`
//   check(days)          `{deleted, newer, moved}`: its days that are gone, those that have a newer version,
//                        and the earlier days of its findings that have another version, or none
//   succeed(old, days)   takes over the notice of a deletion from the pin that it replaces
//   isBehind(days)       whether its page should be opened again,
//   isWrong(days)        and whether that can't wait

import { get } from "./api.js";
import { caveats, h } from "./dom.js";
import { filtersOf } from "./link.js";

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
    return { deleted: deleted && [day] };
  };
  return { day, check, isDeleted: () => deleted };
}

// Charts and findings show whole days, whichever hours are selected.
const otherHours = (pin) => pin.other_hours.map((text) => `In figures of whole days, ${text}`);

// A page shows its caveats, so it passes over missing days. It reads those that still fill as they are so far.
async function askForPin(day, version, filters, days, signal) {
  const ask = (day, version) => get("pin", { day, version, ...filters }, signal);
  if (find(days, day)?.version === 0) version ||= "so-far";
  const pin = await ask(day, version).catch((error) => {
    if (version || error.status !== 404) throw error;
    return ask(filters.before ? day : day.replace(/(?<=(?:^|,)\s*\d+[dh])\s*(?=,|$)/g, "..yesterday"), "so-far");
  });
  if (!version && pin.in_link !== "so-far" && pin.skipped.some((name) => find(days, name)?.version === 0)) return ask(pin.day, "so-far");
  const listed = Object.keys(pin.versions).filter((name) => find(days, name));
  const hasEnded = version === "so-far" && listed.length && listed.every((name) => pin.versions[name] && isWhole(find(days, name)));
  return hasEnded && !pin.is_filling ? ask(pin.day, null) : pin;
}

// `side` goes with every call, and `asked` only with the one that opens the pin.
export async function pinDay(day, version, state, days, signal, side, asked) {
  const filters = { ...filtersOf(state), skip_missing: 1, ...side };
  const pin = await askForPin(day, version, { ...filters, ...asked }, days, signal);
  const soFar = pin.in_link === "so-far";
  const query = { day: pin.day, version: pin.in_link, snapshot: pin.snapshot };
  const own = Object.keys(pin.versions);
  const numbers = [...new Set(pin.version ? [pin.version] : Object.values(pin.versions).filter(Boolean))].sort((a, b) => a - b);
  const name = soFar ? `so far · ${pin.files} file${pin.files === 1 ? "" : "s"}`
    : numbers.length > 1 ? `versions ${numbers[0]} to ${numbers.at(-1)}` : `version ${numbers[0]}`;
  const badge = h("span", { class: "badge" });
  const notes = h("div", {}, caveats([...pin.caveats, ...otherHours(pin)], pin.remarks));
  const statesIn = (all) => own.map((each) => find(all, each));
  // Why a day is left out changes when it is published.
  const marksIn = (all) => statesIn(all).map((each) => each && [each.marks, pin.missing.includes(each.day) && each.version > 0]);
  const deletedIn = (all) => own.filter((each) => !pin.missing.includes(each) && wasDeleted(find(days, each), find(all, each)));
  let marks = marksIn(days);
  let isPartial = false; // A panel has failed, or awaits its bytes.
  let reborn = []; // The days that were deleted while the page was open. This is what came after.

  // A page that is in use isn't drawn again, but a new caveat can't wait.
  const addCaveats = async () => {
    const again = await get("pin", { day: pin.day, version: query.version, ...filters }, signal);
    if (!soFar) return notes.replaceChildren(...caveats([...again.caveats, ...otherHours(again)], again.remarks));
    const fresh = [...again.doubts, ...otherHours(again)]; // They are a later snapshot's, so the page's own still hold.
    notes.append(...caveats(fresh.filter((text) => ![...notes.children].some((shown) => shown.textContent === text)), again.remarks));
  };
  const isWrong = (all) => deletedIn(all).length > 0
    || (soFar ? own.some((each) => isWhole(find(all, each)) && differ(find(all, each), find(days, each))) : differ(marksIn(all), marksIn(days)));
  return {
    ...pin,
    query,
    name,
    badge,
    notes,
    panel: (panel, more = {}) => get(panel, { ...query, ...filters, ...more }, signal).then((found) => {
      isPartial ||= Boolean(found.awaits_bytes);
      return found;
    }, (error) => {
      isPartial ||= error.status !== 400; // Only a mistake in the question is sure to fail again.
      throw error;
    }),
    check(all) {
      const gone = deletedIn(all);
      if (!gone.length && differ(marks, (marks = marksIn(all)))) addCaveats().catch(() => (marks = null));
      const newer = gone.length || soFar ? [] : statesIn(all).filter((now) => now?.version > pin.versions[now?.day]);
      const versionOf = (each) => find(all, each)?.version ?? 0;
      const moved = Object.keys(pin.baseline).filter((each) => versionOf(each) !== pin.baseline[each]);
      const linkTo = (changed) => [pin.in_link, ...changed.map((each) => `${each}:${versionOf(each)}`)].join();
      const text = `${reborn.length && !gone.length ? "deleted, now " : ""}${name}${gone.length ? ", deleted" : newer.length ? ", superseded" : ""}`;
      if (badge.textContent !== text) badge.textContent = text;
      const deleted = [...new Set([...gone, ...reborn])];
      badge.classList.toggle("unfinished", Boolean(soFar || deleted.length || newer.length));
      return {
        deleted: deleted.length > 0 && deleted,
        newer: newer.length > 0 && {
          days: newer.map((each) => each.day),
          number: newer[0].version,
          inLink: pin.in_link.includes(":") ? linkTo(newer.map((each) => each.day)) : newer[0].version,
        },
        moved: moved.length > 0 && { days: moved, inLink: linkTo(moved) },
      };
    },
    succeed(old, all) {
      reborn = (old?.day === pin.day && old.check(all).deleted) || [];
    },
    isWrong,
    isBehind: (all) => isPartial || isWrong(all) || (soFar && differ(statesIn(all), statesIn(days))),
  };
}
