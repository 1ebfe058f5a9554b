// The frame around every view: the token, the day, and which version is shown.

import { failure, h } from "./dom.js";
import { fillingView } from "./filling.js";
import { hostView, huntView } from "./hunt.js";
import { addressHref, current, forgetToken, get, go, href, keepToken, settle } from "./link.js";

let leaving = new AbortController();

async function show() {
  leaving.abort();
  const { signal } = (leaving = new AbortController());
  const { token, ...state } = current();
  if (token) {
    keepToken(token);
    settle(state);
  }
  const badge = h("span", { class: "badge", id: "version" }, "no version");
  let days = [];
  let content;
  try {
    days = await get("days", {}, signal);
    content = await view(state, days, badge, signal);
  } catch (error) {
    if (signal.aborted) return;
    if (error.denied) return document.body.replaceChildren(signIn(error));
    const newest = href({ ...state, version: null });
    content = [failure(error), state.version && h("p", {}, h("a", { href: newest }, "Open the newest version"))];
  }
  if (signal.aborted) return;
  document.title = ["hypersum", state.day, state.address].filter(Boolean).join(" · ");
  document.body.replaceChildren(header(state, days, badge), h("main", { class: state.view }, content));
}

async function view(state, days, badge, signal) {
  if (!days.length) throw new Error("This store has no days yet: add captures with `hypersum send` or `build`.");
  const newestPublished = days.findLast((each) => each.version);
  state.day ||= (state.view === "filling" ? days.at(-1) : (newestPublished ?? days.at(-1))).day;
  if (state.view === "filling") {
    settle(state);
    return fillingView(state, badge, signal);
  }
  const newest = days.find((each) => each.day === state.day)?.version;
  if (newest === 0) state.version ||= "so-far";
  const pin = await get("pin", { day: state.day, version: state.version }, signal);
  // The link names the day and the version, so that whoever gets it sees the same cells.
  state.day = pin.day;
  if (state.version !== "so-far") state.version = String(pin.version);
  settle(state);
  badge.textContent = state.version === "so-far" ? `so far · ${pin.files} files` : `version ${pin.version}`;
  badge.classList.toggle("unfinished", state.version === "so-far");
  const { day, version, hour, src, dst, either, exclude } = state;
  const panel = (name, more = {}) =>
    get(name, { day, version, hour, src, dst, either, exclude, snapshot: pin.snapshot, ...more }, signal);
  const superseded = newest > pin.version;
  return [
    pin.caveats.map((caveat) => h("p", { class: "caveat" }, caveat)),
    superseded && h("p", { class: "caveat" },
      h("a", { href: href({ ...state, version: newest }) }, `Version ${newest}`), " is newer than this."),
    (state.view === "host" ? hostView : huntView)(state, panel),
  ];
}

function header(state, days, badge) {
  const tab = (view, label) => h("a", {
    href: href({ view, day: state.day, version: view === "hunt" ? state.version : null }),
    "aria-current": state.view === view && "page",
  }, label);
  const chooseDay = (event) => go({ ...state, day: event.target.value, version: null });
  const search = (event) => {
    event.preventDefault();
    location.hash = addressHref(state, event.target.address.value.trim());
  };
  const signOut = () => {
    forgetToken();
    show();
  };
  return h("header", {},
    h("a", { class: "brand", href: "#" }, h("img", { src: "static/icon.svg", alt: "" }), "hypersum"),
    h("nav", {}, tab("hunt", "Hunt"), tab("filling", "Filling")),
    h("select", { "aria-label": "Day", onchange: chooseDay }, days.toReversed().map(({ day, version }) =>
      h("option", { value: day, selected: day === state.day }, version ? day : `${day} (filling)`))),
    badge,
    h("form", { onsubmit: search, role: "search" },
      h("input", { name: "address", placeholder: "Go to an address or prefix", "aria-label": "Address", required: true })),
    h("button", { onclick: signOut }, "Sign out"));
}

function signIn(error) {
  const submit = (event) => {
    event.preventDefault();
    keepToken(event.target.token.value.trim());
    show();
  };
  return h("form", { class: "card sign-in", onsubmit: submit },
    h("h1", { class: "brand" }, h("img", { src: "static/icon.svg", alt: "" }), "hypersum"),
    h("p", { role: "alert" }, error.message),
    h("input", { name: "token", type: "password", placeholder: "Token", "aria-label": "Token", required: true }),
    h("button", { class: "primary" }, "Sign in"));
}

addEventListener("hashchange", show);
show();
