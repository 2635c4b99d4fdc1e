// Turns the chosen figure into a colour.
import { numbers, state } from "./state.js";

/** @typedef {import("./api.js").Figures} Figures */

/** Low values are hot, since a jam is what a dispatcher looks for. No step is red against green. */
const VALUES = [
  [240, 56, 107],
  [255, 138, 76],
  [255, 214, 110],
  [110, 214, 208],
  [58, 140, 240],
];
const COUNTS = [
  [48, 58, 130],
  [136, 66, 160],
  [226, 86, 110],
  [255, 164, 70],
  [255, 244, 170],
];

/** The share of cells at each end that may lie beyond a scale that follows the view. */
const OUTLIERS = 0.02;

export const measure = () => /** @type {keyof Figures} */ (state.colour);

/**
 * How near the hot end of the colours some figures are.
 * @param {Figures | undefined} figures
 */
export function heatOf(figures) {
  if (!figures?.count) return -Infinity;
  return measure() === "count" ? figures.count : -(figures[measure()] ?? 0);
}

/** @returns {[low: number, high: number] | null} */
export function fixedEnds() {
  const [low = 0, high = low] = numbers(state.scale);
  return low < high ? [low, high] : null;
}

/** @param {Figures[]} shown */
export function colourScale(shown) {
  const key = measure();
  const sorted = Float64Array.from(shown, (figures) => figures[key] ?? 0).sort();
  const skipped = Math.floor(sorted.length * OUTLIERS);
  const [low, high] = fixedEnds() ?? [sorted[skipped] ?? 0, sorted.at(-1 - skipped) ?? 0];
  const ramp = key === "count" ? COUNTS : VALUES;
  /** @type {(value: number) => number} */
  const stretch = (value) => (key === "count" ? Math.log1p(Math.max(value, 0)) : value);
  const width = stretch(high) - stretch(low);

  /** @param {Figures} figures */
  function colourOf(figures) {
    const share = width > 0 ? (stretch(figures[key] ?? 0) - stretch(low)) / width : 0.5;
    const place = Math.min(Math.max(share, 0), 0.999) * (ramp.length - 1);
    const [below = [], above = []] = ramp.slice(Math.floor(place));
    return rgb(below.map((part, i) => Math.round(part + ((above[i] ?? 0) - part) * (place % 1))));
  }
  return { low, high, stops: ramp.map(rgb), colourOf };
}

/** @param {number[]} parts */
const rgb = (parts) => `rgb(${parts.join()})`;
