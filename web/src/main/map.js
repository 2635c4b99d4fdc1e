// The map view: keeps the Leaflet map and the URL in step, and finds the data at the start.
import { showBackdrop } from "./backdrop.js";
import { showBoxPanel } from "./box-panel.js";
import { showBox } from "./box.js";
import { element } from "./dom.js";
import { findData } from "./find.js";
import { keepFresh } from "./freshness.js";
import { showHeat } from "./heat.js";
import { follow, numbers, state, timeBounds, update } from "./state.js";

export function showMap() {
  const map = L.map("map", {
    center: [25, 0],
    zoom: 2,
    minZoom: 1,
    maxZoom: 19,
    zoomSnap: 0.5,
    boxZoom: false,
    trackResize: false,
  });
  const position = () => {
    const { lat, lng } = map.getCenter();
    return `${map.getZoom()},${lat.toFixed(5)},${lng.toFixed(5)}`;
  };
  follow(["map"], () => {
    const [zoom, lat = 0, lon = 0] = numbers(state.map, 3);
    if (zoom !== undefined && state.map !== position())
      map.setView([lat, lon], zoom, { animate: false });
  });
  let resizing = false;
  map.on("moveend", () => {
    // Only a move that somebody made may stop the search for the data.
    if (state.map || !resizing) update({ map: position() });
  });
  new ResizeObserver(() => {
    if (state.view !== "map") return;
    resizing = true;
    map.invalidateSize({ animate: false });
    resizing = false;
  }).observe(element("map"));

  element("find").addEventListener("click", () => update({ map: "" }));
  element("dataset").addEventListener("change", () => update({ map: "" }));
  follow(["view", "map", "dataset", "range", "from", "to"], (signal) => {
    if (state.view === "map" && state.dataset && !state.map) {
      void keepFresh("search", 3000, signal, async (fresh) => {
        await goToData(map, signal);
        fresh();
      });
    }
  });
  showBackdrop(map);
  showHeat(map);
  showBox(map);
  showBoxPanel();
}

/**
 * @param {L.Map} map
 * @param {AbortSignal} signal
 */
async function goToData(map, signal) {
  const found = await findData(state.dataset, timeBounds(), signal);
  if (found) {
    map.invalidateSize({ animate: false });
    map.fitBounds(found, { animate: false, maxZoom: 16 });
  } else if (!state.range) {
    update({ range: "all" });
  }
}
