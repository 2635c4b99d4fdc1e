// A region's sensors and their median, which come in one answer with its other figures.
import { Refusal } from "./api.js";
import { element, setText } from "./dom.js";
import { figure } from "./format.js";
import { series } from "./series.js";
import { timeBounds } from "./state.js";
import { hasTags } from "./tag-filter.js";

/** @typedef {import("./api.js").Window & {whyNoSensors?: string}} Total */

const MOST_READINGS = 2_000_000;
/** Sensors take a scan, so a large region is asked about less often: the largest every 5 s. */
const READINGS_A_MILLI = 400;

/** @param {Total | undefined} total */
export function showSensors(total) {
  element("region-cars").hidden = total?.sensors === undefined;
  setText(element("region-sensors"), figure(total?.sensors ?? null));
  setText(element("region-median"), figure(total?.sensor_median ?? null));
  const why = total?.whyNoSensors;
  setText(element("region-cars-note"), why ? `Sensors are not counted: ${why}.` : "");
}

/** @param {Total | undefined} total */
export const restMillisAfter = (total) =>
  total?.sensors === undefined ? 0 : total.count / READINGS_A_MILLI;

/**
 * @param {import("./api.js").Place} place
 * @param {AbortSignal} signal
 * @returns {() => Promise<Total | undefined>} asks for the chosen time, with sensors if it can
 */
export function totalsOf(place, signal) {
  let wasCounted = false;
  /** @param {import("./api.js").Query} more */
  const ask = async (more) => (await series(place, { ...timeBounds(), ...more }, signal))[0];

  return async () => {
    const plain = wasCounted && hasTags() ? undefined : await ask({});
    if (!hasTags()) return plain;
    wasCounted = false;
    if (plain && plain.count > MOST_READINGS) {
      return { ...plain, whyNoSensors: `the region has over ${figure(MOST_READINGS)} readings` };
    }
    try {
      const total = await ask({ with: "sensors" });
      wasCounted = total !== undefined && total.count <= MOST_READINGS;
      return total;
    } catch (error) {
      if (!(error instanceof Refusal && error.status === 413)) throw error;
      const total = plain ?? (await ask({}));
      return total && { ...total, whyNoSensors: error.message };
    }
  };
}
