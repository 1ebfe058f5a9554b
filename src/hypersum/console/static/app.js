// Keeps the page in step with the link and with the store. It looks at the list of days every two
// seconds, and so learns of a new day, snapshot or version, of an outage, and of a revoked token.

import { forgetToken, get, offerToken } from "./api.js";
import { clock, h, loaded } from "./dom.js";
import { edits } from "./filters.js";
import { keepTablesWhole } from "./fitting.js";
import { Frame, signInForm } from "./frame.js";
import { current, settle } from "./link.js";
import { openPage } from "./pages.js";

const LOOK_MS = 2000;
const ANSWER_MS = 6000;
const REDRAW_MS = 10_000; // A page of a filling day costs a pass over the tiles each time.

let leaving = new AbortController();

function start() {
  leaving.abort();
  leaving = new AbortController();
  const { token, ...link } = current();
  if (token) {
    offerToken(token);
    settle(link);
  }
  follow(link, leaving.signal);
}

async function follow(link, signal) {
  const frame = new Frame(link, () => {
    forgetToken();
    start();
  });
  let page = null;
  let heard = null; // When the store last answered.
  let drawing = false;
  let missed = false; // The page may have failed panels from an outage.
  let days = [];

  const draw = async () => {
    drawing = true;
    missed = false;
    // An open page moves on to a day that has been built again, and says so.
    const next = await openPage(page?.pins ? { ...link, made: null } : link, days, signal);
    // A page that replaces another is finished out of sight, so that nothing flickers.
    if (page?.pins && next.pins) await loaded(next.element);
    drawing = false;
    if (signal.aborted) return;
    if (next.error?.denied) return deny(next.error);
    // A deleted version can't be opened again, and its badge and notice say why.
    const isGone = next.error && Object.values(page?.pins ?? {}).some((pin) => pin.check(days).deleted);
    for (const [field, pin] of Object.entries(next.pins ?? {})) pin.succeed?.(page?.pins?.[field], days);
    page = { ...next, ...(isGone && { badge: page.badge, pins: page.pins }), drawn: Date.now() };
    settle(page.link);
    link = page.link;
    frame.show(page.element);
    frame.update(page, days);
  };
  const deny = (error) => {
    leaving.abort();
    document.body.replaceChildren(signInForm(error, (token) => {
      offerToken(token);
      start();
    }));
  };

  frame.show(h("div", { class: "loading" }));
  while (!signal.aborted) {
    try {
      if (!document.hidden || !page) {
        days = await get("days", {}, AbortSignal.any([signal, AbortSignal.timeout(ANSWER_MS)]));
        if (signal.aborted) return;
        heard = Date.now();
        frame.warn(null);
        frame.update(page, days);
        const rested = !page?.pins || Date.now() - page.drawn > REDRAW_MS || Object.values(page.pins).some((pin) => pin.isWrong(days));
        if (!drawing && (!page || ((missed || (page.isBehind(days) && rested)) && !isInUse(page.element)))) draw();
      }
    } catch (error) {
      if (signal.aborted) return;
      if (error.denied) return deny(error);
      missed = !page?.reloadsItself;
      frame.warn(`${page ? `Not live: this page is as of ${clock(heard)}.` : "Waiting for the store."} ${error.message}`);
    }
    await new Promise((resolve) => setTimeout(resolve, LOOK_MS));
  }
}

// Drawing again would drop what the reader is typing, has selected or has scrolled to.
function isInUse(element) {
  const typed = Object.keys(edits(element)).length > 0;
  return typed || !getSelection().isCollapsed || element.querySelector(".rows:hover")?.scrollTop > 0;
}

keepTablesWhole();
addEventListener("hashchange", start);
start();
