// Chooses where to look while the URL names no place: at the start, and for "Find data".
import { element } from "./dom.js";
import { findLiveTime, findPlace, findTime } from "./find.js";
import { keepFresh } from "./freshness.js";
import { areaNear } from "./permit.js";
import { follow, go, range, READINGS, state, update } from "./state.js";

const PERIOD_MILLIS = 3000;

/** The time in which a search last found the readings. */
let foundTime = "";

const chosenTime = () => [state.dataset, state.range, state.from, state.to].join();

export const pageChoseTime = () => foundTime === chosenTime();

/**
 * @param {(bounds: L.LatLngBounds) => void} moveTo
 * @param {() => L.LatLngBounds | null} districtBounds
 */
export function showSearch(moveTo, districtBounds) {
  /** Only a search that somebody asked for may leave a time that they chose. */
  let asked = false;
  element("find").addEventListener("click", () => {
    asked = true;
    go({ map: "" });
  });

  /** @param {AbortSignal} signal */
  async function search(signal) {
    const districts = asked ? null : districtBounds();
    if (districts) return moveTo(districts);
    const found = await findPlace(signal);
    if (!found && (asked || !state.range)) {
      const time =
        range() === "between"
          ? ((await findLiveTime(signal)) ?? (await findTime(signal)))
          : { range: "all" };
      if (time) {
        update(time);
        foundTime = chosenTime();
      }
    }
    signal.throwIfAborted();
    const target = asked ? (found ?? areaNear(0)) : (areaNear(0) ?? found);
    if (!target) return;
    asked = false;
    moveTo(target);
  }

  follow(["view", "map", ...READINGS, "file"], (signal) => {
    if (state.view !== "map" || !state.dataset || state.map) return;
    void keepFresh("search", PERIOD_MILLIS, signal, async (fresh) => {
      await search(signal);
      fresh();
    });
  });
}
