// All of a view's state is in the URL's fragment, so every view can be shared. The token never is.

const TOKEN = "hypersum-token";

export const keepToken = (token) => localStorage.setItem(TOKEN, token);
export const forgetToken = () => localStorage.removeItem(TOKEN);

export const current = () => ({ view: "hunt", ...Object.fromEntries(new URLSearchParams(location.hash.slice(1))) });

function encode(state) {
  const given = Object.entries(state).filter(([, value]) => value != null && value !== "");
  return new URLSearchParams(given).toString().replace(/%2F|%3A|%2C/g, decodeURIComponent);
}

export const href = (state) => `#${encode(state)}`;

export function go(state) {
  location.hash = href(state);
}

export const settle = (state) => history.replaceState(null, "", href(state));

// An address has a page of its own. A prefix is shown as a selection.
export const addressHref = ({ day, version }, address) =>
  href(address.includes("/") ? { view: "hunt", day, version, either: address } : { view: "host", day, version, address });

export async function get(name, query = {}, signal = undefined) {
  const headers = { Authorization: `Bearer ${(localStorage.getItem(TOKEN) ?? "").replace(/[^ -~]/g, "?")}` };
  const response = await fetch(`api/${name}?${encode(query)}`, { headers, signal }).catch(() => {
    throw new Error("The console can't be reached: is `hypersum console` still running?");
  });
  const body = await response.json().catch(() => ({ error: `The console answered ${response.status}: see its log.` }));
  if (!response.ok) throw Object.assign(new Error(body.error), { denied: response.status === 403 });
  return body;
}
