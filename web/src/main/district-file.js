// Reads a GeoJSON file of districts or roads, and keeps it for as long as the tab lasts.
import { ask } from "./api.js";
import { state } from "./state.js";

/**
 * @typedef {{name: string, index: number, feature: GeoJSON.Feature}} District its index in the
 *   file, and its feature with only the properties that the node reads
 * @typedef {{id: string, name: string, districts: District[], note: string}} DistrictFile
 */

const KEY = "gridfold-districts";
const MOST_BYTES = 64 * 2 ** 20;
const USUAL_RADIUS_METRES = 25;
const WGS_84 = /CRS:?8[34]|WGS ?84$/i;

/** @type {DistrictFile | null} Only the last one outlives a reload. */
const stored = JSON.parse(sessionStorage.getItem(KEY) ?? "null");
const kept = new Map(stored ? [[stored.id, stored]] : []);

/** The file that the URL names, if this tab has it. */
export const chosenFile = () => kept.get(state.file) ?? null;

export const chosenDistrict = () => chosenFile()?.districts[Number.parseInt(state.district)];

/** @param {DistrictFile} file */
export function keep(file) {
  kept.set(file.id, file);
  try {
    sessionStorage.setItem(KEY, JSON.stringify(file));
  } catch {
    // It is too large for the browser's store, so it lasts until a reload.
    sessionStorage.removeItem(KEY);
  }
}

/** @type {(geometry: GeoJSON.Geometry | undefined) => boolean} */
function needsRadius(geometry) {
  return geometry?.type === "GeometryCollection"
    ? [geometry.geometries].flat().some(needsRadius)
    : !/Polygon/.test(geometry?.type ?? "");
}

/**
 * The geometries, radii and filters are left for the node to judge.
 * @param {File} file
 * @returns {Promise<DistrictFile>}
 */
export async function readDistricts(file) {
  if (file.size > MOST_BYTES) throw new Error("it is larger than 64 MiB; simplify its outlines");
  /** @type {GeoJSON.GeoJSON | null} */
  const top = await new Response(file).json().catch(() => null);
  if (typeof top?.type !== "string" || /** @type {string} */ (top.type) === "Topology") {
    throw new Error("it is not GeoJSON");
  }
  /** @type {(GeoJSON.Feature | null)[]} */
  const all =
    top.type === "FeatureCollection"
      ? [top.features].flat()
      : [top.type === "Feature" ? top : { type: "Feature", properties: {}, geometry: top }];
  await requireDegrees([top, ...all]);
  const features = all.filter((feature) => feature !== null).filter(hasPlace);
  if (features.length === 0) throw new Error("it has no feature with a geometry");

  const key = namingProperty(features);
  const indexes = new Map(all.map((feature, i) => [feature, i]));
  const districts = features.map((given, i) => {
    const { id, properties, geometry } = given;
    const where = properties?.where;
    const name = nameOf(properties?.[key]) || nameOf(id) || `Feature ${i + 1}`;
    // A node refuses a polygon's radius. The map draws no margin, so it shows what is counted.
    const radius = needsRadius(geometry) ? (properties?.radius ?? USUAL_RADIUS_METRES) : null;
    /** @type {GeoJSON.Feature} */
    const feature = { type: "Feature", properties: { radius, where }, geometry };
    return {
      name: nameOf(where) ? `${name} (${nameOf(where)})` : name,
      index: indexes.get(given) ?? i,
      feature,
    };
  });
  const assumed = features.some(
    ({ properties, geometry }) => (properties?.radius ?? null) === null && needsRadius(geometry),
  );
  const notes = [
    assumed ? `Lines and points without a "radius" reach ${USUAL_RADIUS_METRES} m.` : "",
    all.length > features.length
      ? `Left out for lack of a geometry: ${all.length - features.length}.`
      : "",
  ];
  return { id: await idOf(file), name: file.name, districts, note: notes.join(" ").trim() };
}

/**
 * Its name and a checksum, since a district's index means nothing in another file of that name.
 * @param {File} file
 */
async function idOf(file) {
  const sum = new Uint8Array(await file.arrayBuffer()).reduce(
    (so, byte) => (31 * so + byte) >>> 0,
    0,
  );
  return `${file.name}-${sum.toString(36)}`;
}

/** The name of a file that the URL names and this tab lacks, or nothing. */
export const missingFile = () => (chosenFile() ? "" : state.file.replace(/-\w+$/, ""));

/**
 * An empty geometry, as GDAL and PostGIS write one, counts as none.
 * @param {GeoJSON.Feature | undefined} feature
 */
function hasPlace(feature) {
  const geometry = /** @type {{coordinates?: unknown, geometries?: unknown} | undefined} */ (
    feature?.geometry
  );
  const parts = geometry?.coordinates ?? geometry?.geometries;
  return Boolean(geometry) && !(Array.isArray(parts) && parts.flat(3).length === 0);
}

/**
 * The node judges a geometry's own system, but is not sent a feature's or the file's.
 * @param {unknown[]} objects
 */
async function requireDegrees(objects) {
  /** @typedef {{properties?: {name?: unknown, code?: unknown}}} Crs */
  const names = objects
    .map((object) => /** @type {{crs?: Crs} | null} */ (object)?.crs)
    .map((crs) => nameOf(crs?.properties?.name ?? crs?.properties?.code ?? crs))
    .filter((name) => name && !WGS_84.test(name));
  if (names.length === 0) return;
  const { codes } = /** @type {{codes: number[]}} */ (
    await ask("page/reference-systems.json", {}, new AbortController().signal)
  );
  const other = names.find((name) => !codes.includes(Number(/\d+$/.exec(name)?.[0])));
  if (other) throw new Error(`it is in ${other}; save it in WGS 84 (EPSG:4326)`);
}

/** @param {unknown} value */
const nameOf = (value) =>
  typeof value === "string" || typeof value === "number" ? String(value).trim() : "";

/**
 * A property called `name`; or else, of those with "name" in their key or else of all, the one
 * whose words best tell the features apart. Whole numbers serve where no words do. What the node
 * reads is no name.
 * @param {GeoJSON.Feature[]} features
 */
function namingProperty(features) {
  const sample = features.slice(0, 1000).map((feature) => feature.properties ?? {});
  const keys = [...new Set(sample.flatMap((properties) => Object.keys(properties)))]
    .filter((key) => key !== "radius" && key !== "where")
    .slice(0, 200);
  const counted = keys.map((key) => {
    const words = sample.map((all) => nameOf(all[key])).filter((text) => /\p{L}/u.test(text));
    const codes = sample.map((all) => nameOf(all[key])).filter((text) => /^\d+$/.test(text));
    return { key, distinct: new Set(words).size, codes: new Set(codes).size };
  });
  const best = counted
    .filter(({ distinct }) => distinct >= Math.min(2, sample.length))
    .sort((a, b) => b.distinct - a.distinct);
  return (
    keys.find((key) => /^name$/i.test(key)) ??
    (
      best.find(({ key }) => /name/i.test(key)) ??
      best[0] ??
      counted
        .filter(({ codes }) => codes >= Math.min(2, sample.length))
        .sort((a, b) => b.codes - a.codes)[0]
    )?.key ??
    ""
  );
}
