// Opens the view that a link names. A page has:
//   element, badge   what to show
//   state            the link with its day and version settled, and `link`, what the address bar should say
//   pins             the snapshots that its panels read, by the field of the link that names their version
//   isBehind(days)   whether it should be opened again
//   reloadsItself    whether it gets over an outage without that

import { bytesView } from "./bytes.js";
import { comparedNotes, comparedTitle, compareView } from "./compare.js";
import { empty, failure, h } from "./dom.js";
import { drillView } from "./drill.js";
import { fillingView } from "./filling.js";
import { filterForm } from "./filters.js";
import { hostView } from "./host.js";
import { huntView } from "./hunt.js";
import { FILTERS, filtersOf, href } from "./link.js";
import { differ, pinDay, pinLife } from "./pins.js";

const VIEWS = { hunt: huntView, host: hostView, bytes: bytesView, drill: drillView, compare: compareView };

// One packet from a wrong clock makes a day, which must not take the place of those that have begun.
function newestDay(view, days) {
  const begun = days.some((each) => each.begun) ? days.filter((each) => each.begun) : days;
  return ((view !== "filling" && begun.findLast((each) => each.version)) || begun.at(-1))?.day;
}

export async function openPage(link, days, signal) {
  const state = { ...link };
  const page = { link, state, badge: h("span", { class: "badge", id: "version" }) };
  const anyChange = (now) => differ(now, days);
  state.day ||= newestDay(state.view, days);
  if (!state.day) {
    const element = empty("This store has no days yet: add captures with `hypersum send` or `build`.");
    return { ...page, element, isBehind: anyChange };
  }
  try {
    if (state.view !== "filling") return { ...page, ...(await pinned(state, days, signal)) };
    // With no day in its link, it stays with the newest. Only a later day ends the notice of a deletion.
    const isBehind = (now) => {
      const newest = newestDay(state.view, now);
      return !link.day && (pin.check(now).deleted ? newest > state.day : newest !== state.day);
    };
    const pin = { ...pinLife(state.day, days), isWrong: isBehind };
    return { ...page, pins: { version: pin }, element: await fillingView(state, page.badge, pin, signal), isBehind, reloadsItself: true };
  } catch (error) {
    return { ...page, error, element: refused(state, days, error), isBehind: (now) => !error.field && (!(error.status < 429) || anyChange(now)) };
  }
}

// Says why a page can't be opened, and keeps the fields that may put it right. A filter shows its own mistake.
function refused(state, days, error) {
  const isFilter = Object.hasOwn(FILTERS, error.field);
  const version = !error.field && [state.version, state.against_version].some((each) => each && each !== "so-far");
  return h("div", {},
    !isFilter && failure(error),
    (isFilter || Object.values(filtersOf(state)).some(Boolean)) && state.view !== "filling" && filterForm(state, error),
    Boolean(error.isOfOther) && !isFilter && comparedTitle(state, days, error.field ? error : null),
    version && h("p", {}, h("a", { href: href({ ...state, version: null, against_version: null }) }, "Open the newest version")));
}

// As in `diff`, the other side's `7d` ends before the first side begins.
const pinOther = (state, days, signal) =>
  pinDay(state.against, state.against_version, state, days, signal, { other_side: 1 }, { before: state.day }).catch((error) => {
    throw Object.assign(error, { isOfOther: true }, error.field === "day" && { field: "against" });
  });

async function pinned(state, days, signal) {
  const view = Object.hasOwn(VIEWS, state.view) ? VIEWS[state.view] : huntView;
  const pin = await pinDay(state.day, state.version, state, days, signal, {}, { with_baseline: view === huntView, made: state.made });
  // The link names the day and the version, so that whoever gets it sees the same cells.
  Object.assign(state, { day: pin.day, made: pin.made, version: pin.query.version });
  pin.badge.id = "version";
  let other = null;
  if (state.view === "compare") {
    const dates = state.day.match(/\d{4}-\d\d-\d\d/g);
    const others = days.filter(({ day }) => day < dates[0] || day > dates.at(-1));
    // A day is compared with itself only across two of its versions.
    if (state.against === state.day && (state.against_version ?? state.version) === state.version) state.against = state.against_version = null;
    state.against ||= (others.findLast(({ day }) => day < state.day) ?? others[0])?.day;
    other = state.against ? await pinOther(state, days, signal) : null;
    if (other) Object.assign(state, { against: other.day, against_version: other.query.version });
  }
  const element = h("div", {}, other ? comparedNotes(pin, other) : pin.notes, filterForm(state), view(state, pin, other, days));
  const hasNewDay = (now) => state.view === "compare" && now.length !== days.length;
  const pins = { version: pin, ...(other && { against_version: other }) };
  const isBehind = (now) => Object.values(pins).some((each) => each.isBehind(now)) || hasNewDay(now);
  return { link: state, pins, badge: pin.badge, element, isBehind };
}
