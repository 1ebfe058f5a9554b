// All of a view's state is in the URL's fragment, so every view can be shared. The token never is.

export const FILTERS = {
  hour: "Hours", src: "Sources", dst: "Destinations", either: "Either end", exclude: "Exclude", tap: "Taps",
  not_src: "Not from", not_dst: "Not to", new_since: "New since", service: "Service", count: "Count",
};

// What each cell counts, and a text about packets in those words.
export const unitOf = (state) => state.count?.trim() || "packets";
export const inUnit = (state, text) =>
  text.replace(/packets/gi, (word) => (word[0] === "P" ? unitOf(state)[0].toUpperCase() + unitOf(state).slice(1) : unitOf(state)));

// Whether a link's `day` names several days, or some hours.
export const isRange = (day) => /\.\.|,|\dT|^\d+[dh]$/.test(day);

export const current = () => ({ view: "hunt", ...Object.fromEntries(new URLSearchParams(location.hash.slice(1))) });

export const given = (state) => Object.entries(state).filter(([, value]) => value != null && value !== "");

export const href = (state) => `#${new URLSearchParams(given(state)).toString().replace(/%2F|%3A|%2C/g, decodeURIComponent)}`;

export function go(state) {
  location.hash = href(state);
}

export const settle = (state) => history.replaceState(null, "", href(state));

export const filtersOf = (state) => Object.fromEntries(Object.keys(FILTERS).map((name) => [name, state[name]]));

// What a link to another view keeps: the day, its version and the filters.
export const scope = (state) => ({ day: state.day, made: state.made, version: state.version, ...filtersOf(state) });

// An address has a page of its own. Beside one service's bytes it becomes the filter for either end,
// as a prefix always does, unless that filter is in use.
export function addressState(state, address) {
  if (state.view === "bytes" && state.service && !state.either) return { view: "bytes", ...scope(state), either: address };
  return address.includes("/") && !state.either
    ? { view: "hunt", ...scope(state), either: address }
    : { view: "host", ...scope(state), address };
}
