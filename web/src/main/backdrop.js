// What to orient by: a graticule, a scale, the countries' outlines and, if set, a base map.
import { ask } from "./api.js";
import { make } from "./dom.js";
import { keepFresh } from "./freshness.js";

const SPACINGS_DEGREES = [
  0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 30,
];
const LEAST_SPACING_PIXELS = 120;

/** The outlines are too coarse for closer views. */
const OUTLINES_UP_TO_ZOOM = 7;

/** @param {L.Map} map */
export function showBackdrop(map) {
  map.attributionControl.setPrefix("Leaflet");
  L.control.scale({ imperial: false, position: "bottomright" }).addTo(map);
  map.createPane("backdrop").style.zIndex = "300";
  // A screen reader has no use for the degrees' labels, or for images without a text.
  for (const pane of ["backdrop", "markerPane", "overlayPane"])
    map.getPane(pane)?.setAttribute("aria-hidden", "true");
  const graticule = L.layerGroup().addTo(map);
  map.on("moveend", () => drawGraticule(map, graticule));
  drawGraticule(map, graticule);

  const loading = new AbortController();
  void keepFresh("backdrop", 0, loading.signal, async () => {
    const settings = /** @type {{base_map_url: string | null}} */ (
      await ask("v1/page-settings", {}, loading.signal)
    );
    const outlines = /** @type {{lines: L.LatLngTuple[][]}} */ (
      await ask("page/outlines.json", {}, loading.signal)
    );
    loading.abort();
    addOutlines(map, outlines.lines);
    if (settings.base_map_url) {
      const host = /\/\/(?:\{s\}\.)?([\w.-]+)/.exec(settings.base_map_url)?.[1] ?? "";
      L.tileLayer(settings.base_map_url, { maxZoom: 19, attribution: `Base map © ${host}` }).addTo(
        map,
      );
    }
  });
}

/**
 * @param {L.Map} map
 * @param {L.LatLngTuple[][]} lines
 */
function addOutlines(map, lines) {
  const outlines = L.polyline(lines, {
    pane: "backdrop",
    color: "#45546c",
    weight: 1,
    interactive: false,
    attribution: "Natural Earth",
  });
  const toggle = () =>
    map.getZoom() <= OUTLINES_UP_TO_ZOOM ? outlines.addTo(map) : outlines.remove();
  map.on("zoomend", toggle);
  toggle();
}

/**
 * @param {L.Map} map
 * @param {L.LayerGroup} layer
 */
function drawGraticule(map, layer) {
  layer.clearLayers();
  const view = map.getBounds();
  const wide = view.pad(0.5);
  const least = (LEAST_SPACING_PIXELS * 360) / (256 * 2 ** map.getZoom());
  const spacing = SPACINGS_DEGREES.find((degrees) => degrees >= least) ?? 60;
  /** @type {(ends: L.LatLngTuple[], at: L.LatLngTuple, text: string, up: number) => void} */
  const line = (ends, at, text, up) => {
    const options = { pane: "backdrop", interactive: false };
    const icon = L.divIcon({
      className: "degrees",
      html: make("span", "", text),
      iconSize: [80, 18],
      iconAnchor: [0, up],
    });
    L.polyline(ends, { ...options, color: "#222c3b", weight: 1 }).addTo(layer);
    L.marker(at, { interactive: false, icon, keyboard: false }).addTo(layer);
  };
  for (const lon of multiples(spacing, wide.getWest(), wide.getEast())) {
    const text = label(L.Util.wrapNum(lon, [-180, 180], true), "E", "W");
    line(
      [
        [wide.getSouth(), lon],
        [wide.getNorth(), lon],
      ],
      [view.getSouth(), lon],
      text,
      20,
    );
  }
  for (const lat of multiples(
    spacing,
    Math.max(wide.getSouth(), -85),
    Math.min(wide.getNorth(), 85),
  )) {
    line(
      [
        [lat, wide.getWest()],
        [lat, wide.getEast()],
      ],
      [lat, view.getWest()],
      label(lat, "N", "S"),
      18,
    );
  }
}

/** @type {(step: number, low: number, high: number) => number[]} */
function multiples(step, low, high) {
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, i) => (first + i) * step);
}

/** @type {(degrees: number, plus: string, minus: string) => string} */
function label(degrees, plus, minus) {
  const size = Number(Math.abs(degrees).toFixed(4));
  return `${size}°${size === 0 ? "" : degrees > 0 ? plus : minus}`;
}
