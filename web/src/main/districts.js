// A dropped file's districts in place of the heat map: coloured, ranked, and all at one cut.
import { aggregate, geoJsonBody } from "./api.js";
import { chosenFile } from "./district-file.js";
import { element, make } from "./dom.js";
import { figure, summary } from "./format.js";
import { keepFresh } from "./freshness.js";
import { showLegend } from "./legend.js";
import { ranking } from "./ranking.js";
import { NO_REGION, pixels, straightInDegrees } from "./shapes.js";
import { follow, go, READINGS, state, timeBounds, valueBounds } from "./state.js";

/** @typedef {import("./district-file.js").District} District */

const PERIOD_MILLIS = 2000;
/** Each question carries the outlines, so a large file is asked about less often. */
const BYTES_A_MILLI = 100;
const EMPTY = "#566277";
const THINNEST_ROAD_PIXELS = 3;
const SMALLEST_MARK_PIXELS = 10;

/** @param {number} index */
const choose = (index) => go({ ...NO_REGION, district: `${index}` });

/**
 * @param {L.Map} map
 * @returns {() => L.LatLngBounds | null} what holds all districts, while there are any
 */
export function showDistricts(map) {
  const renderer = L.canvas({ tolerance: 4 });
  const group = L.featureGroup().addTo(map);
  /** @type {L.GeoJSON[]} */
  let layers = [];
  /** @type {(import("./api.js").Figures | undefined)[]} */
  let figures = [];
  const tooltip = L.tooltip({ direction: "top", offset: [0, -4], permanent: true });
  let pointed = -1;
  const rank = ranking((index) => {
    choose(index);
    const bounds = layers[index]?.getBounds();
    if (bounds && !map.getBounds().intersects(bounds)) map.panTo(bounds.getCenter());
  });

  function paint() {
    const districts = chosenFile()?.districts;
    if (!districts) return;
    const colourOf = showLegend(figures.flatMap((all) => (all?.count ? [all] : [])));
    const colours = districts.map((_, i) => (figures[i]?.count ? colourOf(figures[i]) : EMPTY));
    districts.forEach((district, i) => {
      const chosen = state.district === `${i}`;
      layers[i]?.setStyle(styleOf(district, colours[i] ?? EMPTY, chosen, map));
      if (chosen) layers[i]?.bringToFront();
    });
    describe();
    rank(
      districts.map(({ name }, i) => ({ name, figures: figures[i], colour: colours[i] ?? EMPTY })),
    );
  }

  function describe() {
    const [district, all] = [chosenFile()?.districts[pointed], figures[pointed]];
    if (!district) return void tooltip.close();
    tooltip.setContent(
      make("span", "", make("strong", "", district.name), all ? summary(all) : ""),
    );
    tooltip.addTo(map);
  }

  /** @param {L.LeafletMouseEvent} event */
  function point({ type, target, latlng }) {
    const busy = map.getContainer().classList.contains("drawing");
    pointed = type === "mouseout" || busy ? -1 : layers.indexOf(target);
    tooltip.setLatLng(latlng);
    describe();
    if (type === "click" && pointed >= 0) choose(pointed);
  }

  follow(["file"], () => {
    const file = chosenFile();
    element("districts").hidden = !file;
    group.clearLayers();
    pointed = -1;
    describe();
    layers = (file?.districts ?? []).map(({ feature }) =>
      layerOf(feature, renderer)
        .on({ mousemove: point, mouseout: point, click: point })
        .addTo(group),
    );
  });
  follow(["view", "file", "where", ...READINGS], () => {
    figures = [];
    paint();
  });
  follow(["district", "colour", "scale"], paint);
  map.on("zoomend", paint);

  follow(["view", "file", "where", ...READINGS], (signal) => {
    const file = chosenFile();
    if (!file || !state.dataset || state.view !== "map") return;
    element("districts-title").textContent = [file.name, state.where].filter(Boolean).join(" · ");
    const packed = geoJsonBody(file.districts.map(({ feature }) => feature));
    const period = packed.then(({ size }) => {
      const millis = PERIOD_MILLIS + size / BYTES_A_MILLI;
      if (!signal.aborted) {
        element("districts-note").textContent =
          `${figure(file.districts.length)} in all, renewed every ${Math.round(millis / 1000)} s. ${file.note}`;
      }
      return millis;
    });
    void keepFresh("districts", period, signal, async (fresh) => {
      const body = await packed;
      const query = { ...timeBounds(), ...valueBounds(), where: state.where };
      figures = (await aggregate(state.dataset, { body }, query, signal)).map(([all]) => all);
      paint();
      fresh();
    });
  });

  element("districts-close").addEventListener("click", () => {
    go({ file: "", district: "" });
    element("districts-open").focus();
  });
  return () => (layers.length > 0 ? group.getBounds() : null);
}

/** @type {(feature: GeoJSON.Feature, renderer: L.Renderer) => L.GeoJSON} */
export function layerOf(feature, renderer) {
  const radius = Number(feature.properties?.radius);
  /** @type {GeoJSON.Feature} */
  const drawn = { ...feature, geometry: inSteps(feature.geometry) };
  return L.geoJSON(drawn, {
    style: { renderer },
    pointToLayer: (_, centre) => L.circle(centre, { radius, renderer }),
  });
}

/**
 * The same geometry, with its edges in the steps that follow the counted ones.
 * @type {(geometry: GeoJSON.Geometry) => GeoJSON.Geometry}
 */
function inSteps(geometry) {
  /** @type {(positions: GeoJSON.Position[]) => GeoJSON.Position[]} */
  const line = (positions) =>
    straightInDegrees(positions.map(([lng = 0, lat = 0]) => L.latLng(lat, lng))).map(
      ({ lng, lat }) => [lng, lat],
    );
  switch (geometry.type) {
    case "LineString":
      return { ...geometry, coordinates: line(geometry.coordinates) };
    case "MultiLineString":
    case "Polygon":
      return { ...geometry, coordinates: geometry.coordinates.map(line) };
    case "MultiPolygon":
      return { ...geometry, coordinates: geometry.coordinates.map((rings) => rings.map(line)) };
    case "GeometryCollection":
      return { ...geometry, geometries: geometry.geometries.map(inSteps) };
    default:
      return geometry;
  }
}

/** @type {(district: District, colour: string, chosen: boolean, map: L.Map) => L.PathOptions} */
function styleOf({ feature }, colour, chosen, map) {
  const fill = { fillColor: colour, fillOpacity: colour === EMPTY ? 0.25 : 0.85 };
  const width = 2 * pixels(Number(feature.properties?.radius), map.getCenter().lat, map);
  if (/Point/.test(feature.geometry.type) && width < SMALLEST_MARK_PIXELS) {
    return { ...fill, color: chosen ? "#fff" : colour, weight: SMALLEST_MARK_PIXELS - width };
  }
  if (!/LineString|Collection/.test(feature.geometry.type)) {
    return { ...fill, color: chosen ? "#fff" : "#0c1118", weight: chosen ? 3 : 1 };
  }
  return {
    ...fill,
    color: chosen ? "#fff" : colour,
    weight: Math.max(width, THINNEST_ROAD_PIXELS),
  };
}
