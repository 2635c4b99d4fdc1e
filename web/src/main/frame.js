// Fetches a frame of the heat map: one request for all its pieces, so they are at one cut.
import { grid, packedPieces } from "./api.js";
import { cellSize, degrees, PIECE_SIDE, planFrame } from "./frame-plan.js";
import { unpack } from "./packed.js";
import { permit } from "./permit.js";
import { LIVE_SECONDS, range, state, timeBounds, valueBounds } from "./state.js";

/**
 * A rectangle of cells that are even in degrees.
 * @typedef {{bounds: L.LatLngBounds, cols: number, rows: number, cells: import("./api.js").Cell[]}} Patch
 */

const MOST_STRIP_CELLS = 48_000;
/** A token's rate counts 100 cells as a request, and a frame's strips take half a second's worth. */
const STRIP_CELLS_A_RATE = 50;

/** @param {import("./frame-plan.js").Placed} box */
function boundsOf(box) {
  const [west, south, east, north] = degrees(box);
  return L.latLngBounds([south, west + 360 * box.turn], [north, east + 360 * box.turn]);
}

/** @type {(map: L.Map, signal: AbortSignal) => Promise<Patch[]>} */
export async function fetchFrame(map, signal) {
  const { area, rate } = await permit();
  const { level, pieces, strips } = planFrame(map.getBounds(), map.getZoom(), area);
  /** @type {import("./api.js").Query} */
  let time = timeBounds();
  /** @type {Patch[]} */
  const patches = [];
  if (pieces.length > 0) {
    const names = [...new Set(pieces.map((piece) => piece.name))];
    const shared = LIVE_SECONDS.has(range()) ? { window: range() } : time;
    const query = { level, pieces: names.join(), ...shared, ...valueBounds() };
    const frame = unpack(await packedPieces(state.dataset, query, signal));
    if (LIVE_SECONDS.has(range())) time = { from: frame.from, to: frame.to ?? undefined };
    for (const piece of pieces) {
      const cells = frame.pieces[names.indexOf(piece.name)] ?? [];
      patches.push({ bounds: boundsOf(piece), cols: PIECE_SIDE, rows: PIECE_SIDE, cells });
    }
  }

  const { width, height } = cellSize(level);
  const sizes = strips.map((box) => ({
    box,
    across: (box.east - box.west) / width,
    up: (box.north - box.south) / height,
  }));
  const wanted = sizes.reduce((sum, { across, up }) => sum + across * up, 0);
  const most = Math.min(MOST_STRIP_CELLS, STRIP_CELLS_A_RATE * (rate ?? Infinity));
  const coarseness = Math.max(1, Math.sqrt(wanted / most));
  const edges = sizes.map(async ({ box, across, up }) => {
    const [cols = 1, rows = 1] = [across, up].map((n) => Math.max(1, Math.round(n / coarseness)));
    // A grid has all four of its edges.
    const inclusive = degrees({ ...box, east: box.east - 1, north: box.north - 1 });
    const bbox = inclusive.map((edge) => edge.toFixed(7)).join();
    const query = { bbox, cols, rows, ...time, ...valueBounds() };
    const { cells } = await grid(state.dataset, query, signal);
    return { bounds: boundsOf(box), cols, rows, cells };
  });
  return [...patches, ...(await Promise.all(edges))];
}

/** @type {(patch: Patch, place: L.LatLng) => {col: number, row: number}} */
export const placeIn = ({ bounds, cols, rows }, { lat, lng }) => ({
  col: Math.floor((cols * (lng - bounds.getWest())) / (bounds.getEast() - bounds.getWest())),
  row: Math.floor((rows * (lat - bounds.getSouth())) / (bounds.getNorth() - bounds.getSouth())),
});
