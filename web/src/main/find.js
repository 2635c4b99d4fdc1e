// Finds when a dataset has readings, and where they are thickest.
import { grid } from "./api.js";
import { everywhere, permit } from "./permit.js";
import { endOf, filledWindows, series, startOf, written } from "./series.js";
import { state, timeBounds, valueBounds } from "./state.js";

const SIDE = 48;
const ROUNDS = 4;
const SMALLEST_DEGREES = 0.004;

/** A cell with less than this share of the fullest one's readings is countryside, or a stray. */
const THIN = 0.002;

/** The share of the readings that the view may leave out on each side. */
const OUTSKIRTS = 0.03;

const MINUTE_MILLIS = 60_000;

/** @type {(from: number, to: number) => {from: string, to: string}} */
export const wholeMinutes = (from, to) =>
  written({
    from: Math.floor(from / MINUTE_MILLIS) * MINUTE_MILLIS,
    to: Math.ceil(to / MINUTE_MILLIS) * MINUTE_MILLIS,
  });

/**
 * The time from the first reading to the last, if there is any.
 * @param {AbortSignal} signal
 */
export async function findTime(signal) {
  const windows = await filledWindows(await everywhere(), null, signal);
  const [first, last] = [windows[0], windows.at(-1)];
  return first && last ? wholeMinutes(startOf(first), endOf(last)) : null;
}

/**
 * The shortest of the usual trailing times that has readings, if any has.
 * @param {AbortSignal} signal
 */
export async function findLiveTime(signal) {
  for (const range of ["10m", "1h", "24h"]) {
    const [all] = await series(await everywhere(), { from: `now-${range}`, to: "now" }, signal);
    if (all?.count) return { range, from: "", to: "" };
  }
  return null;
}

/**
 * Asks for ever finer grids of the chosen time.
 * @param {AbortSignal} signal
 * @returns {Promise<L.LatLngBounds | null>}
 */
export async function findPlace(signal) {
  let [west, south, east, north] = (await permit()).area ?? [-180, -90, 180, 90];
  for (let round = 0; round === 0 || (round < ROUNDS && east - west > SMALLEST_DEGREES); round++) {
    const bbox = [west, south, east, north].map((edge) => edge.toFixed(7)).join();
    const query = { ...timeBounds(), ...valueBounds(), bbox, cols: SIDE, rows: SIDE };
    const { cells } = await grid(state.dataset, query, signal);
    if (cells.length === 0) return null;
    const patch = fullestPatch(cells);
    const detailed = patch.length > 2 * SIDE;
    const cols = extent(patch, "col", detailed ? OUTSKIRTS : 0);
    const rows = extent(patch, "row", detailed ? OUTSKIRTS : 0);
    const [width, height] = [(east - west) / SIDE, (north - south) / SIDE];
    [west, east] = [west + Math.min(...cols) * width, west + (Math.max(...cols) + 1) * width];
    [south, north] = [south + Math.min(...rows) * height, south + (Math.max(...rows) + 1) * height];
    if (detailed) break;
  }
  return L.latLngBounds([south, west], [north, east]);
}

/**
 * The columns or rows that some cells take, less a share of the readings at each end.
 * @type {(cells: import("./api.js").Cell[], axis: "col" | "row", share: number) => number[]}
 */
function extent(cells, axis, share) {
  const total = cells.reduce((sum, cell) => sum + cell.count, 0);
  let before = 0;
  return cells
    .toSorted((a, b) => a[axis] - b[axis])
    .filter((cell) => {
      before += cell.count;
      return before > share * total && before - cell.count < (1 - share) * total;
    })
    .map((cell) => cell[axis]);
}

/**
 * The fullest cell and all that are joined to it.
 * @param {import("./api.js").Cell[]} cells
 */
function fullestPatch(cells) {
  const fullest = cells.reduce((best, cell) => (cell.count > best.count ? cell : best));
  const thick = cells.filter((cell) => cell.count >= THIN * fullest.count);
  const patch = new Set([fullest]);
  for (const inside of patch) {
    for (const cell of thick) {
      if (Math.abs(cell.col - inside.col) <= 1 && Math.abs(cell.row - inside.row) <= 1)
        patch.add(cell);
    }
  }
  return [...patch];
}
