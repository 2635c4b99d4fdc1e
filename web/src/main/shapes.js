// The shapes that one can draw: how each is kept in the URL, shown on the map and asked about.
import { geoJsonBody } from "./api.js";
import { distance } from "./format.js";
import { numbers, state } from "./state.js";

/**
 * @typedef {typeof KINDS[number]} Kind
 * @typedef {object} Shape
 * @property {Kind} kind
 * @property {L.LatLng[]} points two opposite corners, a centre and a point of the edge, or corners
 * @property {number} metres how far a corridor reaches to each side
 */

export const KINDS = /** @type {const} */ (["box", "circle", "polygon", "corridor"]);

/** The change of state that leaves no region chosen. */
export const NO_REGION = { box: "", circle: "", polygon: "", corridor: "", district: "" };

/** On the sphere that the nodes measure on. */
const METRES_A_DEGREE = 111_195.08;

/** Keeps a drawn edge within about a metre of the counted one. */
const STEPS_A_DEGREE = 20;

/** @type {(kind: Kind) => number} */
export const fewestPoints = (kind) => (kind === "polygon" ? 3 : 2);

/** @returns {Shape | null} The shape in the URL. */
export function chosenShape() {
  const kind = KINDS.find((key) => state[key]);
  if (!kind) return null;
  const given = numbers(state[kind]);
  const metres = (kind === "circle" ? given.pop() : kind === "corridor" ? given.shift() : 0) ?? 0;
  const points = Array.from({ length: given.length / 2 }, (_, i) =>
    L.latLng(given[2 * i + 1] ?? 0, given[2 * i] ?? 0),
  );
  const [first, second] = points;
  if (first && kind === "circle") {
    points.push(
      L.latLng(first.lat + (first.lat > 0 ? -metres : metres) / METRES_A_DEGREE, first.lng),
    );
  }
  if (first && second && kind === "box" && second.lng < first.lng) second.lng += 360;
  return points.length < fewestPoints(kind) || given.length % 2 ? null : { kind, points, metres };
}

/** @type {(shape: Shape) => [centre: L.LatLng, metres: number]} */
function circleOf({ points: [centre = L.latLng(0, 0), edge = centre] }) {
  return [centre, Math.max(1, Math.round(centre.distanceTo(edge)))];
}

/** @type {(point: L.LatLng) => number[]} */
const position = ({ lng, lat }) => [lng, lat].map((degrees) => Number(degrees.toFixed(7)));

/**
 * @param {Shape} shape
 * @returns {import("./state.js").Change} what makes it the chosen region
 */
export function choiceOf(shape) {
  const bounds = L.latLngBounds(shape.points);
  const [centre, radius] = circleOf(shape);
  const written = {
    box: [bounds.getSouthWest(), bounds.getNorthEast()].flatMap(position),
    circle: [...position(centre), radius],
    polygon: shape.points.flatMap(position),
    corridor: [shape.metres, ...shape.points.flatMap(position)],
  };
  return { ...NO_REGION, [shape.kind]: written[shape.kind].join() };
}

/**
 * @param {Shape} shape the chosen one
 * @returns {Promise<import("./api.js").Place>}
 */
export async function placeOf({ kind, points, metres }) {
  if (kind !== "corridor") return { query: { [kind === "box" ? "bbox" : kind]: state[kind] } };
  /** @type {GeoJSON.LineString} */
  const geometry = { type: "LineString", coordinates: points.map(position) };
  return {
    body: await geoJsonBody([{ type: "Feature", properties: { radius: metres }, geometry }]),
  };
}

/** @type {(metres: number, latitude: number, map: L.Map) => number} */
export function pixels(metres, latitude, map) {
  const degrees = metres / METRES_A_DEGREE / Math.cos((latitude * Math.PI) / 180);
  return (degrees * 256 * 2 ** map.getZoom()) / 360;
}

/**
 * @param {Shape} shape
 * @param {L.Map} map a corridor's width suits its present zoom
 * @returns {L.Layer[]}
 */
export function layersOf(shape, map) {
  const style = { color: "#fff", weight: 2, fillOpacity: 0.08, interactive: false };
  const bounds = L.latLngBounds(shape.points);
  if (shape.kind === "box") return [L.rectangle(bounds, style)];
  if (shape.kind === "polygon") {
    return [L.polygon(straightInDegrees([...shape.points, ...shape.points.slice(0, 1)]), style)];
  }
  if (shape.kind === "circle") {
    const [centre, radius] = circleOf(shape);
    return [L.circle(centre, { ...style, radius })];
  }
  const weight = 2 * pixels(shape.metres, bounds.getCenter().lat, map);
  const line = straightInDegrees(shape.points);
  return [
    L.polyline(line, { ...style, weight, opacity: 0.35, noClip: true }),
    L.polyline(line, style),
  ];
}

/**
 * The nodes' edges are straight in degrees, and so curved on the map. These steps follow them.
 * @param {L.LatLng[]} points
 */
export function straightInDegrees(points) {
  return points.flatMap((to, i) => {
    const from = points[i - 1] ?? to;
    const [north, east] = [to.lat - from.lat, to.lng - from.lng];
    const steps = Math.ceil(Math.min(Math.abs(north), 180) * STEPS_A_DEGREE) || 1;
    return Array.from({ length: steps }, (_, k) => {
      const part = (k + 1) / steps;
      return L.latLng(from.lat + north * part, from.lng + east * part);
    });
  });
}

/** @param {Shape} shape */
export function sizeOf(shape) {
  const bounds = L.latLngBounds(shape.points);
  const { lat, lng } = bounds.getCenter();
  if (shape.kind === "circle") {
    const [centre, metres] = circleOf(shape);
    return `${distance(metres)} around ${centre.lat.toFixed(4)}, ${centre.lng.toFixed(4)}`;
  }
  if (shape.kind === "corridor") {
    const legs = shape.points.map((point, i) => point.distanceTo(shape.points[i - 1] ?? point));
    return `${distance(legs.reduce((sum, leg) => sum + leg))} long`;
  }
  const height = (bounds.getNorth() - bounds.getSouth()) * METRES_A_DEGREE;
  const width =
    Math.min(bounds.getEast() - bounds.getWest(), 360) *
    METRES_A_DEGREE *
    Math.cos((lat * Math.PI) / 180);
  return `${distance(width)} × ${distance(height)} at ${lat.toFixed(4)}, ${lng.toFixed(4)}`;
}
