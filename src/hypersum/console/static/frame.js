// What surrounds every view: the tabs, the day, which version is shown, and notices.

import { h } from "./dom.js";
import { edits, withEdits } from "./filters.js";
import { addressState, go, href, isRange, scope } from "./link.js";

const TABS = { hunt: "Hunt", bytes: "Bytes", drill: "Drill", compare: "Compare", filling: "Filling" };
const DAYS_NAMED = 5;

const brand = () => [h("img", { src: "static/icon.svg", alt: "" }), "hypersum"];

// `missing` is said of a chosen day that is not among the days.
export function dayOptions(days, chosen, missing = " (no data)") {
  const known = days.map(({ day, version }) => [day, version ? day : `${day} (filling)`]);
  if (chosen && !days.some(({ day }) => day === chosen)) known.push([chosen, isRange(chosen) ? chosen : chosen + missing]);
  const options = known.sort().reverse().map(([day, text]) => h("option", { value: day, selected: day === chosen }, text));
  return chosen ? options : [h("option", { selected: true, disabled: true, hidden: true }, "Choose a day"), ...options];
}

export class Frame {
  #state;
  #shown;
  #isListed = false; // Whether the store has said which days it has.
  #nav = h("nav");
  #error = null; // Why the page couldn't be opened.
  #picker = h("select", { "aria-label": "Day", onchange: (event) => go({ ...withEdits(this.#state), day: event.target.value, version: null }) });
  #range = h("input", { name: "range", placeholder: "7d, 36h, A..B", "aria-label": "A range of days or hours", required: true });
  #badge = h("span", { id: "version" });
  #outage = h("p", { class: "failure outage", role: "alert", hidden: true });
  #notices = h("div");
  #content = h("div", { class: "content" });

  constructor(state, signOut) {
    this.#state = state;
    const search = (event) => {
      event.preventDefault();
      go(addressState(withEdits(this.#state), event.target.address.value.trim()));
    };
    const chooseRange = (event) => {
      event.preventDefault();
      const view = this.#state.view === "filling" ? "hunt" : this.#state.view;
      const version = this.#state.version === "so-far" ? "so-far" : null; // Then `6h` ends in the present hour.
      // Hours that were refused, as `22-1` is, give way to the range that the message asks for.
      const isRefused = this.#error?.field === "hour" && !("hour" in edits(this.#content));
      go({ ...withEdits(this.#state), ...(isRefused && { hour: null }), view, day: this.#range.value.trim(), version });
      event.target.reset();
    };
    document.body.replaceChildren(
      h("header", {},
        h("a", { class: "brand", href: "#" }, brand()), this.#nav, this.#picker,
        h("form", { onsubmit: chooseRange, class: "range" }, this.#range),
        this.#badge,
        h("form", { onsubmit: search, role: "search" },
          h("input", { name: "address", placeholder: "Go to an address or prefix", "aria-label": "Address", required: true })),
        h("button", { onclick: signOut }, "Sign out")),
      h("main", {}, this.#outage, this.#notices, this.#content));
    this.#draw(null, [], "");
  }

  show(element) {
    this.#content.replaceChildren(element);
  }

  warn(text) {
    if (this.#outage.textContent !== (text ?? "")) this.#outage.textContent = text;
    this.#outage.hidden = !text;
    this.#content.classList.toggle("stale", Boolean(text));
    if (text && !this.#isListed) this.#draw(null, [], " (unreachable)");
  }

  update(page, days) {
    this.#isListed = true;
    this.#draw(page, days);
  }

  #draw(page, days, missing) {
    const state = (this.#state = page?.state ?? this.#state);
    this.#error = page?.error;
    const isMistyped = this.#error?.field === "day";
    const notices = Object.entries(page?.pins ?? {}).map(([field, pin]) => ({ field, ...pin.check(days) }));
    if (page && this.#badge !== page.badge) {
      this.#badge.replaceWith(page.badge);
      this.#badge = page.badge;
    }
    // Drawing the same again would close the open picker.
    const shown = JSON.stringify([state, isMistyped, notices, missing, days.map(({ day, version }) => [day, !version])]);
    if (this.#shown === (this.#shown = shown)) return;
    document.title = ["hypersum", state.day, state.address].filter(Boolean).join(" · ");
    this.#picker.replaceChildren(...dayOptions(days, isMistyped ? null : state.day, missing));
    this.#range.defaultValue = isMistyped ? state.day : "";
    this.#range.ariaInvalid = isMistyped ? "true" : null;
    this.#nav.replaceChildren(...Object.entries(TABS).map(([view, label]) =>
      h("a", { href: href(tabState(state, view)), "aria-current": state.view === view && "page" }, label)));
    this.#notices.replaceChildren(...notices.flatMap((each) => noticesOf(state, each)));
  }
}

// Filling shows one day, which is a range's last. Bytes and Drill go on with an address, unless the filter is in use.
function tabState(state, view) {
  if (view === "filling") return { view, ...scope(state), version: null, day: isRange(state.day) ? state.day.match(/\d{4}-\d\d-\d\d/g)?.at(-1) : state.day };
  const keepsAddress = state.view === "host" && ["bytes", "drill"].includes(view) && !state.either;
  return { view, ...scope(state), ...(keepsAddress && { either: state.address }) };
}

const daysText = (days) => days.slice(0, DAYS_NAMED).join(", ") + (days.length > DAYS_NAMED ? ` and ${days.length - DAYS_NAMED} more` : "");

function noticesOf(state, { field, deleted, newer, moved }) {
  const isOne = newer?.days?.length === 1;
  return [
    deleted && h("p", { class: "caveat" }, `${daysText(deleted)} ${deleted.length > 1 ? "have" : "has"} been deleted since this page was opened.`),
    newer && h("p", { class: "caveat" },
      h("a", { href: href({ ...state, [field]: newer.inLink }) }, isOne ? `Version ${newer.number}` : "Versions"),
      ` of ${daysText(newer.days)} ${isOne ? "is" : "are"} newer than this.`),
    moved && h("p", { class: "caveat" }, `The findings are compared with ${daysText(moved.days)}, which ${moved.days.length > 1 ? "have" : "has"} changed since this link was made. `,
      h("a", { href: href({ ...state, [field]: moved.inLink }) }, "Compare with the newest")),
  ].filter(Boolean);
}

export function signInForm(error, signIn) {
  const submit = (event) => {
    event.preventDefault();
    signIn(event.target.token.value.trim());
  };
  return h("form", { class: "card sign-in", onsubmit: submit },
    h("h1", { class: "brand" }, brand()),
    h("p", { role: "alert" }, error.message),
    h("input", { name: "token", type: "password", placeholder: "Token", "aria-label": "Token", required: true }),
    h("button", { class: "primary" }, "Sign in"));
}
