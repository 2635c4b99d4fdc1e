// The chosen region's figures, and their chart beside last week's average.
import { geoJsonBody, Refusal } from "./api.js";
import { chart } from "./chart.js";
import { chosenDistrict } from "./district-file.js";
import { element, field, setText } from "./dom.js";
import { figure, moment, valueRange, ZONE } from "./format.js";
import { keepFresh } from "./freshness.js";
import { CHART_WINDOWS, endOf, filledWindows, lastWeek, series, startOf } from "./series.js";
import { choiceOf, chosenShape, KINDS, NO_REGION, placeOf, sizeOf } from "./shapes.js";
import {
  follow,
  go,
  LIVE_SECONDS,
  range,
  READINGS,
  state,
  timeBounds,
  valueBounds,
} from "./state.js";

/**
 * @typedef {import("./api.js").Window} Window
 * @typedef {import("./api.js").Place} Place
 * @typedef {import("./chart.js").Point} Point
 * @typedef {() => Promise<void>} Task
 */

const FIXED_PERIOD_MILLIS = 10_000;

/** After a longer silence, the chart's past is asked for again. */
const GAP_MILLIS = 20_000;

const plot = chart(element("region-chart"), [
  { label: "average", stroke: "#45c8d8" },
  { label: "maximum", stroke: "#ffc857" },
  { label: "last week", stroke: "#b9a7f5", dash: [5, 4] },
]);

export function showRegionPanel() {
  follow(["view", ...READINGS, ...KINDS, "file", "district"], async (signal) => {
    const [shape, district] = [chosenShape(), chosenDistrict()];
    const region = shape ?? district;
    element("region").hidden = !region || !state.dataset;
    if (!region || !state.dataset || state.view !== "map") return;
    element("region-title").textContent =
      `${state.dataset} in ${"kind" in region ? `this ${region.kind}` : region.name}`;
    element("region-size").textContent = [shape && sizeOf(shape), valueRange(valueBounds())]
      .filter(Boolean)
      .join(" · ");
    element("reach-label").hidden = shape?.kind !== "corridor";
    if (shape?.kind === "corridor") field("reach").value = `${shape.metres}`;
    element("region-note").textContent = "";
    showRefusal("");
    showFigures(undefined);
    plot([]);
    const place =
      "kind" in region ? await placeOf(region) : { body: await geoJsonBody([region.feature]) };
    if (signal.aborted) return;
    const seconds = LIVE_SECONDS.get(range());
    const task = seconds ? live(place, 1000 * seconds, signal) : fixed(place, signal);
    const periodMillis = seconds
      ? 1000 * Math.min(Math.ceil(seconds / 600), 15)
      : FIXED_PERIOD_MILLIS;
    void keepFresh("region", periodMillis, signal, async (fresh) => {
      showRefusal(await task().then(() => "", causeIfForbidden));
      fresh();
    });
  });

  field("reach").addEventListener("change", () => {
    const shape = chosenShape();
    if (shape && field("reach").reportValidity()) {
      go(choiceOf({ ...shape, metres: field("reach").valueAsNumber }));
    }
  });
  element("region-close").addEventListener("click", () => {
    const shape = chosenShape();
    go(NO_REGION);
    element(shape ? `draw-${shape.kind}` : "ranking-order").focus();
  });
}

/** @param {unknown} error */
function causeIfForbidden(error) {
  if (error instanceof Refusal && error.status === 403) return error.message;
  throw error;
}

/**
 * A region outside the token's area spoils nothing else on the page, so only its panel says so.
 * @param {string} cause
 */
function showRefusal(cause) {
  element("region-answer").hidden = cause !== "";
  setText(element("region-refusal"), cause && `Refused: ${cause}.`);
}

/** @param {Window | undefined} window */
function showFigures(window) {
  for (const name of /** @type {const} */ (["count", "avg", "max"])) {
    element(`region-${name}`).textContent = figure(window?.[name] ?? null);
  }
}

/** @type {(windows: Window[], earlier: Point[]) => void} */
function showChart(windows, earlier) {
  /** @type {(name: "avg" | "max") => Point[]} */
  const line = (name) => windows.map((window) => [endOf(window) / 1000, window[name]]);
  const lines = [line("avg"), line("max"), earlier];
  const first = Math.min(...lines.map((all) => all.find(([, y]) => y !== null)?.[0] ?? Infinity));
  const last = lines[0]?.at(-1)?.[0] ?? 0;
  plot(lines.map((all) => all.filter(([at]) => at >= Math.min(first, last) && at <= last)));
}

/**
 * Fills the chart's past with one sliding series, and then adds a point for each answer. Last week
 * is asked for one range ahead, so the live figures seldom wait for it.
 * @type {(place: Place, millis: number, signal: AbortSignal) => Task}
 */
function live(place, millis, signal) {
  const step = millis / CHART_WINDOWS;
  /** @type {Window[]} */
  let windows = [];
  /** @type {Point[]} */
  let earlier = [];
  return async () => {
    const [newest] = await series(place, timeBounds(), signal);
    if (!newest) return;
    showFigures(newest);
    const [from, now] = [startOf(newest), endOf(newest)];
    const before = windows.at(-1);
    if (!before || now - endOf(before) > GAP_MILLIS) {
      const sliding = { window: `${millis}ms`, step: `${step}ms` };
      windows = await series(place, { from: from - millis, to: now, ...sliding }, signal);
    }
    windows = [...windows.filter((window) => endOf(window) >= from && endOf(window) < now), newest];
    earlier = earlier.filter(([at]) => 1000 * at >= from);
    showChart(windows, earlier);
    element("region-note").textContent = `A point covers the ${range()} before it · ${ZONE} time`;
    if (1000 * (earlier.at(-1)?.[0] ?? 0) < now) {
      earlier = await lastWeek(
        place,
        { from: from - millis, to: now + millis },
        millis,
        step,
        signal,
      );
      showChart(windows, earlier);
    }
  };
}

/**
 * Charts the part of a fixed range that has readings.
 * @type {(place: Place, signal: AbortSignal) => Task}
 */
const fixed = (place, signal) => async () => {
  const [total] = await series(place, timeBounds(), signal);
  if (!total) return;
  showFigures(total);
  const windows = await filledWindows(place, { from: startOf(total), to: endOf(total) }, signal);
  const [first, last] = [windows[0], windows.at(-1)];
  if (first && last) {
    const [from, to, step] = [startOf(first), endOf(last), endOf(first) - startOf(first)];
    showChart(windows, await lastWeek(place, { from, to }, step, step, signal));
    element("region-note").textContent = `${moment(from)} to ${moment(to)}`;
  } else {
    plot([]);
    element("region-note").textContent = "";
  }
};
