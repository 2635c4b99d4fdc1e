// How districts and roads are drawn, and which of them lie on top.
import { heatOf } from "./colours.js";
import { pixels, straightInDegrees } from "./shapes.js";

/**
 * @typedef {object} Drawn
 * @property {GeoJSON.Feature} feature
 * @property {L.GeoJSON} layer
 * @property {number} area that of an area's bounds, in square degrees; 0 for a line or a point
 * @property {import("./api.js").Figures | undefined} figures
 */

export const EMPTY = "#566277";
const THINNEST_ROAD_PIXELS = 3;
const SMALLEST_MARK_PIXELS = 10;
const HALO_PIXELS = 6;

/** @type {(feature: GeoJSON.Feature, renderer: L.Renderer, interactive?: boolean) => L.GeoJSON} */
export function layerOf(feature, renderer, interactive = true) {
  const radius = Number(feature.properties?.radius);
  /** @type {GeoJSON.Feature} */
  const drawn = { ...feature, geometry: inSteps(feature.geometry) };
  return L.geoJSON(drawn, {
    style: { renderer, interactive },
    pointToLayer: (_, centre) => L.circle(centre, { radius, renderer, interactive }),
  });
}

/** @type {(feature: GeoJSON.Feature, renderer: L.Renderer) => Drawn} */
export function drawnOf(feature, renderer) {
  const layer = layerOf(feature, renderer);
  const bounds = /Polygon/.test(feature.geometry.type) && layer.getBounds();
  const area = bounds
    ? (bounds.getEast() - bounds.getWest()) * (bounds.getNorth() - bounds.getSouth())
    : 0;
  return { feature, layer, area, figures: undefined };
}

/**
 * From the bottom up: a small area lies on a large one, and lines and points on both. Of equals,
 * such as the two ways of one road, the hottest is on top, so that no jam is hidden.
 * @param {Drawn[]} all
 */
export const stacked = (all) =>
  all.toSorted((a, b) => b.area - a.area || heatOf(a.figures) - heatOf(b.figures) || 0);

/**
 * Whether two features have the same corners, in whichever direction.
 * @type {(a: Drawn, b: Drawn) => boolean}
 */
export const coincide = (a, b) => cornersOf(a.feature) === cornersOf(b.feature);

/** @type {WeakMap<GeoJSON.Feature, string>} */
const corners = new WeakMap();

/** @param {GeoJSON.Feature} feature */
function cornersOf(feature) {
  if (!corners.has(feature)) {
    const positions = JSON.stringify(feature.geometry).match(/\[[^[\]]*\]/g);
    corners.set(feature, [...new Set(positions)].sort().join());
  }
  return corners.get(feature);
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

/** @type {(feature: GeoJSON.Feature, colour: string, map: L.Map) => L.PathOptions} */
export function styleOf(feature, colour, map) {
  const fill = { fillColor: colour, fillOpacity: colour === EMPTY ? 0.25 : 0.85 };
  const width = 2 * pixels(Number(feature.properties?.radius), map.getCenter().lat, map);
  if (/Point/.test(feature.geometry.type) && width < SMALLEST_MARK_PIXELS) {
    return { ...fill, color: colour, weight: SMALLEST_MARK_PIXELS - width };
  }
  if (!/LineString|Collection/.test(feature.geometry.type)) {
    return { ...fill, color: "#0c1118", weight: 1 };
  }
  return { ...fill, color: colour, weight: Math.max(width, THINNEST_ROAD_PIXELS) };
}

/**
 * The white rim of the chosen feature, which leaves its colour to be seen.
 * @type {(chosen: Drawn, map: L.Map) => L.PathOptions}
 */
export function haloOf({ feature, area }, map) {
  const { weight = 0 } = styleOf(feature, EMPTY, map);
  return { fill: false, color: "#fff", weight: area > 0 ? HALO_PIXELS / 2 : weight + HALO_PIXELS };
}
