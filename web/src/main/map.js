// The map view: keeps the Leaflet map and the URL in step.
import { showBackdrop } from "./backdrop.js";
import { takeDistrictFiles } from "./district-drop.js";
import { showDistricts } from "./districts.js";
import { element } from "./dom.js";
import { showDrawing } from "./drawing.js";
import { showHeat } from "./heat.js";
import { showScaleSwitch } from "./legend.js";
import { showChosenShape } from "./outline.js";
import { showRegionPanel } from "./region-panel.js";
import { showSearch } from "./search.js";
import { follow, go, numbers, state, update } from "./state.js";

/** Moves that follow each other sooner are one step for Back. */
const ONE_MOVE_MILLIS = 1000;
const TOOLS_PIXELS = 48;

export function showMap() {
  const map = L.map("map", {
    center: [25, 0],
    zoom: 2,
    minZoom: 1,
    maxZoom: 19,
    boxZoom: false,
    trackResize: false,
  });
  const moveTo = keepPosition(map);
  showBackdrop(map);
  showHeat(map);
  const districtBounds = showDistricts(map);
  takeDistrictFiles();
  showChosenShape(map);
  showDrawing(map);
  showRegionPanel();
  showScaleSwitch();
  showSearch(moveTo, districtBounds);
}

/**
 * @param {L.Map} map
 * @returns {(target: L.LatLngBounds) => void} shows a place, with no step for Back
 */
function keepPosition(map) {
  const position = () => {
    const { lat, lng } = map.getCenter();
    return `${map.getZoom()},${lat.toFixed(5)},${lng.toFixed(5)}`;
  };
  let byItself = false;
  /** @param {() => void} move one that is no step for Back, and so must not be animated */
  const quietly = (move) => {
    byItself = true;
    if (state.view === "map") map.invalidateSize({ animate: false });
    move();
    byItself = false;
  };
  let lastMove = { at: 0, link: "" };
  map.on("moveend", () => {
    if (byItself) return;
    const goesOn = Date.now() - lastMove.at < ONE_MOVE_MILLIS && location.hash === lastMove.link;
    (goesOn ? update : go)({ map: position() });
    lastMove = { at: Date.now(), link: location.hash };
  });
  follow(["map"], () => {
    const [zoom, lat, lon] = numbers(state.map);
    if (zoom === undefined || lat === undefined || lon === undefined) return;
    if (state.map !== position()) quietly(() => map.setView([lat, lon], zoom, { animate: false }));
  });
  new ResizeObserver(() => quietly(() => {})).observe(element("map"));

  return (target) => {
    // On a wide screen, the panels lie over the map.
    const { offsetLeft, offsetHeight } = element("panels");
    const covered =
      offsetLeft > 0 && offsetHeight > 0 ? element("map").offsetWidth - offsetLeft : 0;
    quietly(() =>
      map.fitBounds(target, {
        animate: false,
        maxZoom: 16,
        paddingTopLeft: [0, TOOLS_PIXELS],
        paddingBottomRight: [covered, 0],
      }),
    );
    update({ map: position() });
  };
}
