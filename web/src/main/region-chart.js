// A region's average and maximum over time, beside last week's average.
import { chart } from "./chart.js";
import { element, setText } from "./dom.js";
import { moment, ZONE } from "./format.js";
import { CHART_WINDOWS, endOf, filledWindows, lastWeek, series, startOf } from "./series.js";
import { LIVE_SECONDS, range } from "./state.js";

/**
 * @typedef {import("./api.js").Window} Window
 * @typedef {import("./chart.js").Point} Point
 */

/** Late rows, a retention or a deletion may change the past, so it is asked for again this often. */
const PAST_MILLIS = 5000;
const WEEK_RETRY_MILLIS = 10_000;

const plot = chart(element("region-chart"), [
  { label: "average", stroke: "#45c8d8" },
  { label: "maximum", stroke: "#ffc857" },
  { label: "last week", stroke: "#b9a7f5", dash: [5, 4] },
]);

export function clearChart() {
  plot([]);
  setText(element("region-note"), "");
  setText(element("region-week"), "");
}

/**
 * @param {import("./api.js").Place} place
 * @param {AbortSignal} signal
 * @returns {(total: Window) => Promise<void>} brings the chart up to each new answer for the chosen time
 */
export function regionChart(place, signal) {
  /** @type {Window[]} */
  let windows = [];
  /** @type {Point[]} */
  let earlier = [];
  let pastDueAt = 0;
  let weekDueAt = 0;

  function draw() {
    /** @type {(name: "avg" | "max") => Point[]} */
    const line = (name) => windows.map((window) => [endOf(window) / 1000, window[name]]);
    const averages = line("avg");
    const [[start = 0] = [], [end = 0] = []] = [averages[0], averages.at(-1)];
    const lines = [averages, line("max"), earlier.filter(([at]) => at >= start && at <= end)];
    const firsts = lines.flatMap((all) => all.find(([, y]) => y !== null)?.[0] ?? []);
    const first = firsts.length > 0 ? Math.min(...firsts) : start;
    plot(lines.map((all) => all.filter(([at]) => at >= first)));
  }

  /**
   * Last week may lie on a slow disk, so the figures never wait for it.
   * @type {(span: import("./series.js").Span, windowMillis: number, stepMillis: number) => void}
   */
  function addLastWeek(span, windowMillis, stepMillis) {
    const askedAt = Date.now();
    if (askedAt < weekDueAt) return;
    weekDueAt = Infinity;
    lastWeek(place, span, windowMillis, stepMillis, signal).then(
      (points) => {
        [earlier, weekDueAt] = [points, askedAt + PAST_MILLIS];
        setText(element("region-week"), "");
        draw();
      },
      (error) => {
        [earlier, weekDueAt] = [[], Date.now() + WEEK_RETRY_MILLIS];
        if (!signal.aborted) setText(element("region-week"), `No last week: ${error.message}.`);
      },
    );
  }

  /**
   * Fills the past with a sliding series, and adds each answer as a point until the next.
   * @param {Window} newest
   */
  async function slide(newest) {
    const [from, now] = [startOf(newest), endOf(newest)];
    const [millis, step] = [now - from, (now - from) / CHART_WINDOWS];
    const askedAt = Date.now();
    if (askedAt >= pastDueAt) {
      const sliding = { window: `${millis}ms`, step: `${step}ms` };
      windows = await series(place, { from: from - millis, to: now, ...sliding }, signal);
      pastDueAt = askedAt + PAST_MILLIS;
    }
    windows = [...windows.filter((window) => endOf(window) >= from && endOf(window) < now), newest];
    // Last week's future is known, so its line keeps up until it is asked for again.
    const ahead = step * Math.ceil((2 * PAST_MILLIS) / step);
    addLastWeek({ from: from - millis, to: now + ahead }, millis, step);
    return `A point covers the ${range()} before it · ${ZONE} time`;
  }

  /**
   * Charts the part of a fixed range that has readings.
   * @param {Window} total
   */
  async function fill(total) {
    windows = await filledWindows(place, { from: startOf(total), to: endOf(total) }, signal);
    const [first, last] = [windows[0], windows.at(-1)];
    if (!first || !last) return "";
    const [from, to, step] = [startOf(first), endOf(last), endOf(first) - startOf(first)];
    addLastWeek({ from, to }, step, step);
    return `${moment(from)} to ${moment(to)}`;
  }

  return async (total) => {
    const note = await (LIVE_SECONDS.has(range()) ? slide(total) : fill(total));
    setText(element("region-note"), note);
    draw();
  };
}
