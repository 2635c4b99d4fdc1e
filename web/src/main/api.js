// Calls the node that served the page.
import { askForToken, token } from "./token.js";

/**
 * @typedef {{count: number, avg: number | null, min: number | null, max: number | null}} Figures
 * @typedef {Figures & {from: string, to: string | null} & Sensors} Window
 * @typedef {{sensors?: number, sensor_median?: number | null}} Sensors
 * @typedef {{windows: Window[]}} Aggregate
 * @typedef {Figures & {col: number, row: number}} Cell
 * @typedef {{cells: Cell[]}} Grid
 * @typedef {Record<string, string | number | undefined>} Query
 */

/**
 * Where to look: parameters such as `bbox`, or a GeoJSON body from `geoJsonBody`.
 * @typedef {{query?: Query, body?: Blob}} Place
 */

/** A node answers or refuses within 5 seconds, so a longer wait means that it is gone. */
const PATIENCE_MILLIS = 8000;
/** The slowest upload that is waited for. */
const BYTES_A_MILLI = 50;
/** A token that is briefly over its rate waits, and only a longer wait is trouble. */
const RATE_WAIT_MILLIS = 3000;

/** The node's answer that it will not, or cannot now, do what was asked. */
export class Refusal extends Error {
  /**
   * @param {string} cause
   * @param {Response} response
   */
  constructor(cause, response) {
    super(cause);
    this.status = response.status;
    this.waitMillis = 1000 * (Number(response.headers.get("Retry-After")) || 1);
  }
}

/**
 * No request stays open, as a `watch` would: a browser has six connections to a node for all tabs.
 * @param {string} path
 * @param {Query} query empty values are left out
 * @param {AbortSignal} signal
 * @param {Blob} [body]
 * @returns {Promise<ArrayBuffer>}
 */
async function fetchBytes(path, query, signal, body) {
  const url = new URL(path, document.baseURI);
  for (const [name, value] of Object.entries(query)) {
    if (value !== undefined && value !== "") url.searchParams.set(name, String(value));
  }
  const sent = token();
  const patience = PATIENCE_MILLIS + Math.ceil((body?.size ?? 0) / BYTES_A_MILLI);
  const request = {
    method: body ? "POST" : "GET",
    body,
    signal: AbortSignal.any([signal, AbortSignal.timeout(patience)]),
    headers: {
      ...(sent && { Authorization: `Bearer ${sent}` }),
      ...(body && { "Content-Type": "application/geo+json", "Content-Encoding": "gzip" }),
    },
  };
  const silent = () => Promise.reject(new Error("the node does not answer"));
  for (let waited = 0; ;) {
    const response = await fetch(url, request).catch(silent);
    if (response.ok) return response.arrayBuffer().catch(silent);
    const reply = await response.json().catch(() => null);
    const cause = String(reply?.error?.message ?? `the reply had status ${response.status}`);
    const refusal = new Refusal(cause, response);
    if (response.status === 401 && sent === token()) askForToken(sent ? cause : "");
    waited += refusal.waitMillis;
    if (reply?.error?.code !== "rate_limited" || waited > RATE_WAIT_MILLIS) throw refusal;
    await new Promise((resolve) => setTimeout(resolve, refusal.waitMillis));
  }
}

/** @type {(...request: Parameters<typeof fetchBytes>) => Promise<unknown>} */
export async function ask(path, query, signal, body) {
  const bytes = await fetchBytes(path, query, signal, body);
  signal.throwIfAborted();
  return JSON.parse(new TextDecoder().decode(bytes));
}

/**
 * Compresses a body once, since it is sent again and again.
 * @param {GeoJSON.Feature[]} features
 */
export function geoJsonBody(features) {
  const text = new Blob([JSON.stringify({ type: "FeatureCollection", features })]);
  return new Response(text.stream().pipeThrough(new CompressionStream("gzip"))).blob();
}

/** @param {string} dataset */
const at = (dataset) => `v1/datasets/${encodeURIComponent(dataset)}`;

/**
 * The windows of each of a place's regions, all at one cut.
 * @type {(dataset: string, place: Place, query: Query, signal: AbortSignal) => Promise<Window[][]>}
 */
export async function aggregate(dataset, place, query, signal) {
  const reply = /** @type {Aggregate | {regions: Aggregate[]}} */ (
    await ask(`${at(dataset)}/aggregate`, { ...query, ...place.query }, signal, place.body)
  );
  return ("regions" in reply ? reply.regions : [reply]).map((region) => region.windows);
}

/** @type {(dataset: string, query: Query, signal: AbortSignal) => Promise<Grid>} */
export const grid = async (dataset, query, signal) =>
  /** @type {Grid} */ (await ask(`${at(dataset)}/grid`, query, signal));

/** @type {(dataset: string, query: Query, signal: AbortSignal) => Promise<Uint8Array>} */
export const packedPieces = async (dataset, query, signal) =>
  new Uint8Array(await fetchBytes(`${at(dataset)}/pieces`, { ...query, format: "packed" }, signal));
