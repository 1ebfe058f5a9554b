// Requests to the console, and the token that they carry.

import { given } from "./link.js";

const TOKEN = "hypersum-token";
const MAX_QUERY_BYTES = 2 ** 20; // The server refuses more unread, so it can't say which field is at fault.
const SENT_OF_TOKEN = 1024; // No good one is so long, and an overlong header would get no clear refusal.

// A new token stays with this tab until it has worked, so that an old link can't displace a good one.
export const offerToken = (token) => sessionStorage.setItem(TOKEN, token);

export function forgetToken() {
  sessionStorage.removeItem(TOKEN);
  localStorage.removeItem(TOKEN);
}

// The names of the addresses in every answer so far.
export const labels = new Map();

export async function get(name, query = {}, signal = undefined) {
  const fields = given(query).map(([field, value]) => [field, String(value)]);
  const asked = new Blob([JSON.stringify(Object.fromEntries(fields))]);
  if (asked.size > MAX_QUERY_BYTES) {
    const [field] = fields.reduce((longest, each) => (each[1].length > longest[1].length ? each : longest));
    throw failed({ error: "This list is too long for a page: shorten it, or give it to a command as a file.", field }, { status: 400 });
  }
  const offered = sessionStorage.getItem(TOKEN);
  const kept = localStorage.getItem(TOKEN);
  const response = await fetch(`api/${name}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${(offered ?? kept ?? "").slice(0, SENT_OF_TOKEN).replace(/[^ -~]/g, "?")}` },
    body: asked,
    signal,
  }).catch((cause) => {
    throw new Error(cause.name === "TimeoutError"
      ? "The console doesn't answer."
      : "The console can't be reached: is `hypersum console` still running?");
  });
  const body = await response.json().catch(() => ({ error: `The console answered ${response.status}: see its log.` }));
  const denied = response.status === 403;
  if (offered != null && (response.ok || denied)) {
    sessionStorage.removeItem(TOKEN);
    if (response.ok) localStorage.setItem(TOKEN, offered);
    else if (kept) return get(name, query, signal).catch((error) => Promise.reject(error.denied ? failed(body, response) : error));
  }
  if (!response.ok || body.error) throw failed(body, response);
  for (const [address, label] of Object.entries(body.labels ?? {})) labels.set(address, label);
  return body;
}

const failed = ({ error, field, offers }, { status }) => Object.assign(new Error(error), { field, offers, status, denied: status === 403 });
