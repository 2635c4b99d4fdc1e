// The panel that follows the chosen shape or district.
import { geoJsonBody, Refusal } from "./api.js";
import { chosenDistrict } from "./district-file.js";
import { element, field, setText } from "./dom.js";
import { figure, valueRange } from "./format.js";
import { keepFresh } from "./freshness.js";
import { clearChart, regionChart } from "./region-chart.js";
import { restMillisAfter, showSensors, totalsOf } from "./region-sensors.js";
import { choiceOf, chosenShape, KINDS, NO_REGION, placeOf, sizeOf } from "./shapes.js";
import { follow, go, LIVE_SECONDS, range, READINGS, state, valueBounds } from "./state.js";
import { askAgainWithTags } from "./tag-filter.js";
import { takeTyped } from "./typed-fields.js";

const FIXED_PERIOD_MILLIS = 10_000;

export function showRegionPanel() {
  const judgeReach = takeTyped(["reach"], "reach-problem", reachComplaint, () => {
    const shape = chosenShape();
    if (shape) go(choiceOf({ ...shape, metres: field("reach").valueAsNumber }));
  });
  follow(["view", ...READINGS, ...KINDS, "where", "file", "district"], (signal) => {
    const [shape, district] = [chosenShape(), chosenDistrict()];
    const region = shape ?? district;
    element("region").hidden = !region || !state.dataset;
    if (!region || !state.dataset || state.view !== "map") return;
    element("region-title").textContent =
      `${state.dataset} in ${"kind" in region ? `this ${region.kind}` : region.name}`;
    element("region-size").textContent = [
      shape && sizeOf(shape),
      valueRange(valueBounds()),
      state.where,
    ]
      .filter(Boolean)
      .join(" · ");
    element("reach-label").hidden = shape?.kind !== "corridor";
    if (shape?.kind === "corridor") {
      // The next corridor begins with the last width that was in force.
      field("reach").value = field("reach").defaultValue = `${shape.metres}`;
    }
    judgeReach();
    showRefusal("");
    showFigures(undefined);
    clearChart();
    const seconds = LIVE_SECONDS.get(range());
    const periodMillis = seconds
      ? 1000 * Math.min(Math.ceil(seconds / 600), 15)
      : FIXED_PERIOD_MILLIS;
    askAgainWithTags(signal, (asking) => {
      const renewal = renewalOf(region, asking);
      void keepFresh("region", periodMillis, asking, async (fresh) => {
        const renew = await renewal;
        fresh(await renew().catch(showIfForbidden));
      });
    });
  });

  element("region-close").addEventListener("click", () => {
    const shape = chosenShape();
    go({ ...NO_REGION, where: state.file && state.where });
    element(shape ? `draw-${shape.kind}` : "ranking-order").focus();
  });
}

/**
 * @param {import("./shapes.js").Shape | import("./district-file.js").District} region
 * @param {AbortSignal} signal
 */
async function renewalOf(region, signal) {
  /** @type {import("./api.js").Place} */
  const outline =
    "kind" in region ? await placeOf(region) : { body: await geoJsonBody([region.feature]) };
  const place = { ...outline, query: { ...outline.query, where: state.where } };
  const [askTotal, showChart] = [totalsOf(place, signal), regionChart(place, signal)];
  return async () => {
    const total = await askTotal();
    showRefusal("");
    showFigures(total);
    if (total) await showChart(total);
    return restMillisAfter(total);
  };
}

/** @param {unknown} error */
function showIfForbidden(error) {
  if (!(error instanceof Refusal && error.status === 403)) throw error;
  showRefusal(error.message);
  return 0;
}

function reachComplaint() {
  const shape = chosenShape();
  const isInForce = field("reach").valueAsNumber === shape?.metres;
  if (shape?.kind !== "corridor" || isInForce || field("reach").validity.valid) return "";
  return `The width must be 1 or more, so it stays at ${shape.metres} m.`;
}

/**
 * A region outside the token's area spoils nothing else on the page, so only its panel says so.
 * @param {string} cause
 */
function showRefusal(cause) {
  element("region-answer").hidden = cause !== "";
  setText(element("region-refusal"), cause && `Refused: ${cause}.`);
}

/** @param {import("./api.js").Window | undefined} window */
function showFigures(window) {
  for (const name of /** @type {const} */ (["count", "avg", "max"])) {
    element(`region-${name}`).textContent = figure(window?.[name] ?? null);
  }
  showSensors(window);
}
