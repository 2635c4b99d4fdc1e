// A place's figures over time, for the chosen dataset and values.
import { aggregate } from "./api.js";
import { state, valueBounds } from "./state.js";

/**
 * @typedef {import("./api.js").Window} Window
 * @typedef {import("./api.js").Place} Place
 * @typedef {{from: number, to: number}} Span in epoch milliseconds
 */

export const CHART_WINDOWS = 120;
const DAY_MILLIS = 86_400_000;

/** @param {Window} window */
export const startOf = (window) => Date.parse(window.from);

/**
 * No reading is dated more than a day ahead.
 * @param {Window} window
 */
export const endOf = (window) =>
  window.to ? Date.parse(window.to) : Math.max(startOf(window), Date.now() + DAY_MILLIS);

/** @type {(span: Span) => {from: string, to: string}} */
export const written = ({ from, to }) => ({
  from: new Date(Math.max(from, 0)).toISOString(),
  to: new Date(Math.max(to, 0)).toISOString(),
});

/** @type {(place: Place, time: import("./api.js").Query, signal: AbortSignal) => Promise<Window[]>} */
export async function series(place, time, signal) {
  const [windows = []] = await aggregate(
    state.dataset,
    place,
    { ...time, ...valueBounds() },
    signal,
  );
  return windows;
}

/**
 * Even windows from the first reading in a span to the last, which takes a few series to narrow down.
 * @type {(place: Place, span: Span | null, signal: AbortSignal) => Promise<Window[]>}
 */
export async function filledWindows(place, span, signal) {
  let { from, to } = span ?? { from: 0, to: Date.now() + DAY_MILLIS };
  for (;;) {
    const step = Math.max(1000, Math.ceil((to - from) / CHART_WINDOWS));
    const windows = await series(place, { ...written({ from, to }), step: `${step}ms` }, signal);
    const filled = windows.filter((window) => window.count > 0);
    const [first, last] = [filled[0], filled.at(-1)];
    if (!first || !last) return [];
    if (step === 1000 || endOf(last) - startOf(first) >= (to - from) / 2) {
      return windows.slice(windows.indexOf(first), windows.indexOf(last) + 1);
    }
    [from, to] = [startOf(first), endOf(last)];
  }
}

/**
 * The averages of a week before some windows, at the same times on the clock, and dated as those.
 * @param {Place} place
 * @param {Span} span
 * @param {number} windowMillis
 * @param {number} stepMillis
 * @param {AbortSignal} signal
 * @returns {Promise<import("./chart.js").Point[]>}
 */
export async function lastWeek(place, { from, to }, windowMillis, stepMillis, signal) {
  const sliding = { window: `${windowMillis}ms`, step: `${stepMillis}ms` };
  /** @type {Set<number>} The lengths of a week, which differ after a change of the clocks. */
  const weeks = new Set();
  for (let end = from + windowMillis; end < to + stepMillis; end += stepMillis) {
    weeks.add(weekBefore(Math.min(end, to)));
  }
  const parts = [...weeks].map(async (week) => {
    const time = { ...written({ from: from - week, to: to - week }), ...sliding };
    return (await series(place, time, signal))
      .filter((window) => weekBefore(endOf(window) + week) === week)
      .map(
        (window) =>
          /** @type {import("./chart.js").Point} */ ([(endOf(window) + week) / 1000, window.avg]),
      );
  });
  return (await Promise.all(parts)).flat().sort(([one], [other]) => one - other);
}

/**
 * How long ago the same time on the clock was, seven days earlier.
 * @param {number} millis
 */
function weekBefore(millis) {
  const date = new Date(millis);
  return millis - date.setDate(date.getDate() - 7);
}
