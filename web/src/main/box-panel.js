// The box's figures and chart: from `watch` for a live range, and from `aggregate` for any other.
import { aggregate, watch } from "./api.js";
import { boxBounds } from "./box.js";
import { chart } from "./chart.js";
import { element } from "./dom.js";
import { distance, figure, moment } from "./format.js";
import { keepFresh } from "./freshness.js";
import { follow, LIVE_SECONDS, range, state, timeBounds } from "./state.js";

/**
 * @typedef {import("./api.js").Window} Window
 * @typedef {(cut: number) => void} Fresh
 */

const CHART_WINDOWS = 120;
const FIXED_PERIOD_MILLIS = 10_000;
const DAY_MILLIS = 86_400_000;

const plot = chart(element("box-chart"), { avg: "#45c8d8", max: "#ffc857" });

export function showBoxPanel() {
  follow(["view", "dataset", "range", "from", "to", "box"], (signal) => {
    const bounds = boxBounds();
    element("box").hidden = !bounds || !state.dataset;
    if (!bounds || !state.dataset || state.view !== "map") return;
    const { lat, lng } = bounds.getCenter();
    const height = (bounds.getNorth() - bounds.getSouth()) * 111_195;
    const width =
      Math.min(bounds.getEast() - bounds.getWest(), 360) *
      111_195 *
      Math.cos((lat * Math.PI) / 180);
    element("box-title").textContent = `${state.dataset} in this box`;
    element("box-size").textContent =
      `${distance(width)} × ${distance(height)} at ${lat.toFixed(4)}, ${lng.toFixed(4)}`;
    element("box-note").textContent = "";
    showFigures(undefined);
    plot([]);
    const seconds = LIVE_SECONDS.get(range());
    if (seconds) {
      const stepSeconds = Math.min(Math.ceil(seconds / 600), 15);
      void keepFresh("box", 1000 * stepSeconds, signal, (fresh) =>
        showLive(seconds, stepSeconds, fresh, signal),
      );
    } else {
      void keepFresh("box", FIXED_PERIOD_MILLIS, signal, (fresh) => showFixed(fresh, signal));
    }
  });
}

/** @param {Window | undefined} window */
function showFigures(window) {
  for (const name of /** @type {const} */ (["count", "avg", "max"])) {
    element(`box-${name}`).textContent = figure(window?.[name] ?? null);
  }
}

/** @param {Window} window */
const endOf = (window) => Date.parse(window.to ?? "");

/** @param {Window[]} windows */
function showChart(windows) {
  const first = Math.max(
    0,
    windows.findIndex((window) => window.count > 0),
  );
  plot(windows.slice(first).map((window) => [endOf(window) / 1000, window.avg, window.max]));
}

/**
 * Fills the chart's past with one sliding series, and then follows the watch.
 * @type {(seconds: number, stepSeconds: number, fresh: Fresh, signal: AbortSignal) => Promise<void>}
 */
async function showLive(seconds, stepSeconds, fresh, signal) {
  const query = { bbox: state.box, window: `${seconds}s` };
  const past = {
    ...query,
    from: `now-${2 * seconds}s`,
    to: "now",
    step: `${(1000 * seconds) / CHART_WINDOWS}ms`,
  };
  let { windows } = await aggregate(state.dataset, past, signal);
  element("box-note").textContent = `Each point covers the ${range()} before it.`;
  for await (const answer of watch(state.dataset, query, stepSeconds, signal)) {
    const [newest] = answer.windows;
    if (!newest || signal.aborted) return;
    fresh(answer.cut);
    const kept = windows.filter(
      (window) => endOf(window) >= Date.parse(newest.from) && endOf(window) < endOf(newest),
    );
    windows = [...kept, newest];
    showFigures(newest);
    showChart(windows);
  }
}

/** @type {(fresh: Fresh, signal: AbortSignal) => Promise<void>} */
async function showFixed(fresh, signal) {
  const whole = await aggregate(state.dataset, { ...timeBounds(), bbox: state.box }, signal);
  const [total] = whole.windows;
  showFigures(total);
  if (total) await chartFixed(total, signal);
  fresh(whole.cut);
}

/**
 * Charts the part of a fixed range that has readings, which takes a few series to narrow down.
 * @type {(total: Window, signal: AbortSignal) => Promise<void>}
 */
async function chartFixed(total, signal) {
  const bbox = state.box;
  let from = Date.parse(total.from);
  let to = total.to ? endOf(total) : Math.max(from, Date.now() + DAY_MILLIS);
  for (;;) {
    const step = Math.max(1000, Math.ceil((to - from) / CHART_WINDOWS));
    const { windows } = await aggregate(
      state.dataset,
      {
        bbox,
        from: new Date(from).toISOString(),
        to: new Date(to).toISOString(),
        step: `${step}ms`,
      },
      signal,
    );
    const filled = windows.filter((window) => window.count > 0);
    const [first, last] = [filled[0], filled.at(-1)];
    if (!first || !last) {
      element("box-note").textContent = "";
      return showChart([]);
    }
    const narrower = endOf(last) - Date.parse(first.from) < (to - from) / 2;
    [from, to] = [Date.parse(first.from), endOf(last)];
    if (!narrower || step === 1000) {
      element("box-note").textContent = `${moment(from)} to ${moment(to)}`;
      return showChart(windows.slice(0, windows.indexOf(last) + 1));
    }
  }
}
