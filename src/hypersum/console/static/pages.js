// Opens the view that a link names. A page has:
//   element, badge   what to show
//   state            the link with its day and version settled, and `link`, what the address bar should say
//   pin              the snapshot that all of its panels read, if it has one
//   isBehind(days)   whether it should be opened again

import { get } from "./api.js";
import { compareView } from "./compare.js";
import { caveats, empty, failure, h } from "./dom.js";
import { drillView } from "./drill.js";
import { fillingView } from "./filling.js";
import { filterForm } from "./filters.js";
import { hostView } from "./host.js";
import { huntView } from "./hunt.js";
import { filtersOf, href } from "./link.js";

const VIEWS = { hunt: huntView, host: hostView, drill: drillView, compare: compareView };

const find = (days, day) => days.find((each) => each.day === day);
const differ = (one, other) => JSON.stringify(one) !== JSON.stringify(other);

export async function openPage(link, days, signal) {
  const state = { ...link };
  const page = { link, state, badge: h("span", { class: "badge", id: "version" }) };
  const anyChange = (now) => differ(now, days);
  const newest = state.view === "filling" ? days.at(-1) : (days.findLast((each) => each.version) ?? days.at(-1));
  state.day ||= newest?.day;
  if (!state.day) {
    const element = empty("This store has no days yet: add captures with `hypersum send` or `build`.");
    return { ...page, element, isBehind: anyChange };
  }
  try {
    if (state.view !== "filling") return { ...page, ...(await pinned(state, days, page.badge, signal)) };
    // With no day in its link, it stays with the newest.
    const isBehind = (now) => !link.day && now.at(-1)?.day !== state.day;
    return { ...page, element: await fillingView(state, page.badge, signal), isBehind };
  } catch (error) {
    const version = state.version && state.version !== "so-far";
    const element = error.field ? filterForm(state, error) : h("div", {}, failure(error),
      version && h("p", {}, h("a", { href: href({ ...state, version: null }) }, "Open the newest version")));
    return { ...page, error, element, isBehind: (now) => !error.field && (!(error.status < 429) || anyChange(now)) };
  }
}

// Settles on one snapshot of a day. "So far" ends when all of it is published.
async function pinDay(day, version, state, days, signal) {
  const known = find(days, day);
  if (known?.version === 0) version ||= "so-far";
  else if (known && version === "so-far" && !known.unpublished) version = null;
  const pin = await get("pin", { day, version, ...filtersOf(state) }, signal);
  const soFar = version === "so-far";
  const query = { day: pin.day, version: soFar ? version : String(pin.version), snapshot: pin.snapshot };
  return {
    ...pin,
    query,
    name: soFar ? `so far · ${pin.files} file${pin.files === 1 ? "" : "s"}` : `version ${pin.version}`,
    panel: (name, more = {}) => get(name, { ...query, ...filtersOf(state), ...more }, signal),
    isBehind: (now) => (soFar ? differ(find(now, pin.day), known) : Boolean(known) && !find(now, pin.day)),
  };
}

async function pinned(state, days, badge, signal) {
  const pin = await pinDay(state.day, state.version, state, days, signal);
  // The link names the day and the version, so that whoever gets it sees the same cells.
  Object.assign(state, { day: pin.day, version: pin.query.version });
  badge.textContent = pin.name;
  badge.classList.toggle("unfinished", state.version === "so-far");
  let other = null;
  if (state.view === "compare") {
    const others = days.filter(({ day }) => day !== state.day);
    state.against ||= (others.findLast(({ day }) => day < state.day) ?? others[0])?.day;
    other = state.against ? await pinDay(state.against, state.against_version, state, days, signal) : null;
    if (other) Object.assign(state, { against: other.day, against_version: other.query.version });
  }
  const view = Object.hasOwn(VIEWS, state.view) ? VIEWS[state.view] : huntView;
  const element = h("div", {}, caveats([...pin.caveats, ...(other?.caveats ?? [])]), filterForm(state), view(state, pin, other, days));
  const hasNewDay = (now) => state.view === "compare" && now.length !== days.length;
  return { link: state, pin, element, isBehind: (now) => pin.isBehind(now) || other?.isBehind(now) || hasNewDay(now) };
}
