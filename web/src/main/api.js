// Calls the node that served the page.
import { askForToken, token } from "./token.js";

/**
 * @typedef {{count: number, avg: number | null, min: number | null, max: number | null}} Figures
 * @typedef {Figures & {from: string, to: string | null}} Window
 * @typedef {{cut: number, windows: Window[]}} Aggregate
 * @typedef {Figures & {col: number, row: number}} Cell
 * @typedef {{cut: number, cells: Cell[]}} Grid
 * @typedef {Record<string, string | number | undefined>} Query
 */

/** A node answers or refuses within 5 seconds, so a longer wait means that it is gone. */
const PATIENCE_MILLIS = 8000;

/**
 * @param {string} path
 * @param {Query} query empty values are left out
 * @param {AbortSignal} signal
 */
async function open(path, query, signal) {
  const url = new URL(path, document.baseURI);
  for (const [name, value] of Object.entries(query)) {
    if (value !== undefined && value !== "") url.searchParams.set(name, String(value));
  }
  const sent = token();
  const response = await fetch(url, {
    signal,
    headers: sent ? { Authorization: `Bearer ${sent}` } : {},
  }).catch(() => {
    throw new Error("the node does not answer");
  });
  if (response.ok) return response;
  const body = await response.json().catch(() => null);
  const cause = String(body?.error?.message ?? `the reply had status ${response.status}`);
  if ((response.status === 401 || response.status === 403) && sent === token()) {
    askForToken(sent ? cause : "");
  }
  throw new Error(cause);
}

/**
 * @param {string} path
 * @param {Query} query
 * @param {AbortSignal} signal
 * @returns {Promise<unknown>}
 */
export async function get(path, query, signal) {
  const response = await open(
    path,
    query,
    AbortSignal.any([signal, AbortSignal.timeout(PATIENCE_MILLIS)]),
  );
  const body = await response.json();
  signal.throwIfAborted();
  return body;
}

/** @param {string} dataset */
const at = (dataset) => `v1/datasets/${encodeURIComponent(dataset)}`;

/** @type {(dataset: string, query: Query, signal: AbortSignal) => Promise<Aggregate>} */
export const aggregate = async (dataset, query, signal) =>
  /** @type {Aggregate} */ (await get(`${at(dataset)}/aggregate`, query, signal));

/** @type {(dataset: string, query: Query, signal: AbortSignal) => Promise<Grid>} */
export const grid = async (dataset, query, signal) =>
  /** @type {Grid} */ (await get(`${at(dataset)}/grid`, query, signal));

/**
 * Yields a watch's answers, and throws at its first error or silence. EventSource will not do,
 * since it cannot send a token.
 * @param {string} dataset
 * @param {Query} query
 * @param {number} stepSeconds
 * @param {AbortSignal} signal
 * @returns {AsyncGenerator<Aggregate>}
 */
export async function* watch(dataset, query, stepSeconds, signal) {
  const stop = new AbortController();
  const wait = () => setTimeout(() => stop.abort(), 1000 * stepSeconds + PATIENCE_MILLIS);
  let silence = wait();
  try {
    const response = await open(
      `${at(dataset)}/watch`,
      { ...query, step: `${stepSeconds}s` },
      AbortSignal.any([signal, stop.signal]),
    );
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    for (let text = ""; ;) {
      const part = await reader?.read().catch(() => undefined);
      if (!part || part.done) throw new Error("the node stopped answering");
      clearTimeout(silence);
      silence = wait();
      const events = (text + part.value).split("\n\n");
      text = events.pop() ?? "";
      for (const event of events) {
        if (event.startsWith(":")) continue;
        const data = JSON.parse(event.slice(event.indexOf("data: ") + "data: ".length));
        if (data.error) throw new Error(data.error.message);
        yield data;
      }
    }
  } finally {
    clearTimeout(silence);
    stop.abort();
  }
}
