// A region's sensors and their median. They take a scan, so they are counted less often.
import { Refusal } from "./api.js";
import { element, setText } from "./dom.js";
import { clock, figure } from "./format.js";
import { series } from "./series.js";
import { timeBounds } from "./state.js";
import { hasTags } from "./tag-filter.js";

const PERIOD_MILLIS = 5000;
const MOST_READINGS = 2_000_000;

/** @param {string} why */
export function clearSensors(why = "") {
  element("region-cars").hidden = true;
  setText(element("region-cars-note"), why && `Sensors are not counted: ${why}.`);
}

/**
 * @param {import("./api.js").Place} place
 * @param {AbortSignal} signal
 * @returns {(total: import("./api.js").Window) => Promise<void>} takes each total that is shown
 */
export function sensorFigures(place, signal) {
  let dueAt = 0;
  /** @type {number | undefined} */
  let sensors;
  /** @param {number} count */
  const disagrees = (count) =>
    sensors !== undefined && (sensors > count || (sensors === 0 && count > 0));

  return async ({ count }) => {
    if (!hasTags()) return clearSensors();
    if (count > MOST_READINGS) {
      return clearSensors(`the region has over ${figure(MOST_READINGS)} readings`);
    }
    if (disagrees(count)) clearSensors();
    else if (Date.now() < dueAt) return;
    const [all] = await series(place, { ...timeBounds(), with: "sensors" }, signal).catch(
      noneIfTooLarge,
    );
    sensors = all?.sensors;
    dueAt = disagrees(count) ? 0 : Date.now() + PERIOD_MILLIS;
    if (!all || disagrees(count)) return;
    setText(element("region-sensors"), figure(all.sensors ?? null));
    setText(element("region-median"), figure(all.sensor_median ?? null));
    setText(element("region-cars-note"), `Sensors were counted at ${clock(Date.now())}.`);
    element("region-cars").hidden = false;
  };
}

/** @param {unknown} error */
function noneIfTooLarge(error) {
  if (!(error instanceof Refusal && error.status === 413)) throw error;
  clearSensors(error.message);
  return [];
}
