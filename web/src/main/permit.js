// What the token may see: all, or only some datasets and an area.
import { ask, Refusal } from "./api.js";
import { element } from "./dom.js";
import { update } from "./state.js";
import { askForToken, token } from "./token.js";

/**
 * @typedef {[west: number, south: number, east: number, north: number]} Edges
 * @typedef {{name: string | null, datasets: string[] | null, area: Edges | null,
 *   rate: number | null, rights: string[]}} Permit
 */

/** An operator may change a token's limits while it is in use. */
const KEEP_MILLIS = 30_000;

/** @type {{token: string, until: number, answer: Promise<Permit>} | null} */
let kept = null;
/** @type {Edges | null} */
let area = null;

/** @returns {Promise<Permit>} */
export function permit() {
  if (kept?.token !== token() || Date.now() > kept.until) {
    kept = { token: token(), until: Date.now() + KEEP_MILLIS, answer: load() };
    kept.answer.catch(() => (kept = null));
  }
  return kept.answer;
}

async function load() {
  const given = /** @type {Permit} */ (
    await ask("v1/token", {}, new AbortController().signal).catch((error) => {
      if (error instanceof Refusal && error.status === 403) askForToken(error.message);
      throw error;
    })
  );
  area = given.area;
  const rated = given.rate !== null && !given.rights.includes("admin");
  const narrowed = given.area !== null || given.datasets !== null || rated;
  element("tab-cluster").hidden = narrowed;
  if (narrowed) update({ view: "map" });
  element("token-change").hidden = !token();
  element("token-change").textContent = given.name ? `Token: ${given.name}` : "Token";
  return given;
}

/**
 * The token's area as last heard, in the copy of the world that is nearest to a longitude.
 * @param {number} longitude
 */
export function areaNear(longitude) {
  if (!area) return null;
  const [west, south, east, north] = area;
  const turn = 360 * Math.round((longitude - (west + east) / 2) / 360);
  return L.latLngBounds([south, west + turn], [north, east + turn]);
}

/** @returns {Promise<import("./api.js").Place>} All that the token may ask about. */
export const everywhere = async () => ({ query: { bbox: (await permit()).area?.join() } });
