// The heat map: one `grid` of the view, painted as an image over the map.
import { grid } from "./api.js";
import { colourScale } from "./colours.js";
import { element, make } from "./dom.js";
import { figure } from "./format.js";
import { keepFresh } from "./freshness.js";
import { follow, state, timeBounds } from "./state.js";

const CELL_PIXELS = 4;
const MOST_CELLS = 48_000;
const MERCATOR_DEGREES = 85;
const PERIOD_MILLIS = 2000;

/**
 * @typedef {import("./api.js").Cell} Cell
 * @typedef {ReturnType<typeof latticeOf>} Lattice
 */

/** @param {L.Map} map */
export function showHeat(map) {
  const layer = L.layerGroup().addTo(map);
  const tooltip = L.tooltip({ direction: "top", offset: [0, -8] });
  /** @type {(place: L.LatLng) => Cell | undefined} */
  let cellAt = () => undefined;

  follow(["dataset", "range", "from", "to"], () => {
    layer.clearLayers();
    element("legend").hidden = true;
    if (state.dataset) element("notice").hidden = true;
    cellAt = () => undefined;
  });
  follow(["view", "dataset", "range", "from", "to", "colour", "map"], (signal) => {
    if (state.view !== "map" || !state.dataset) return;
    void keepFresh("heat", PERIOD_MILLIS, signal, async (fresh) => {
      const lattice = latticeOf(map);
      const { west, south, east, north, cols, rows } = lattice;
      const query = { ...timeBounds(), bbox: [west, south, east, north].join(), cols, rows };
      const { cut, cells } = await grid(state.dataset, query, signal);
      fresh(cut);
      element("legend").hidden = cells.length === 0;
      element("notice").hidden = cells.length > 0;
      element("notice").textContent =
        "No readings here in this time. Try Find data, or a longer time.";
      const old = layer.getLayers();
      L.imageOverlay(
        paint(map, lattice, cells),
        [
          [south, west],
          [north, east],
        ],
        { className: "heat", zIndex: -1 },
      )
        .once("load", () => old.forEach((image) => layer.removeLayer(image)))
        .addTo(layer);
      cellAt = ({ lat, lng }) => {
        const col = Math.floor(((lng - west) / (east - west)) * cols);
        const row = Math.floor(((lat - south) / (north - south)) * rows);
        return cells.find((cell) => cell.col === col && cell.row === row);
      };
    });
  });

  map.on("mouseout movestart", () => tooltip.close());
  map.on("mousemove", ({ latlng }) => {
    const cell = cellAt(latlng);
    if (!cell) return void tooltip.close();
    const text = `average ${figure(cell.avg)} · maximum ${figure(cell.max)} · count ${figure(cell.count)}`;
    tooltip
      .setContent(make("span", "", text))
      .setLatLng(latlng)
      .openOn(map);
  });
}

/**
 * Cells that cover the view. Their lines are fixed to the earth, so they hold still in a pan.
 * @param {L.Map} map
 */
function latticeOf(map) {
  const view = map.getBounds();
  const size = map.getSize();
  const pixels = Math.max(CELL_PIXELS, Math.ceil(Math.sqrt((size.x * size.y) / MOST_CELLS)));
  const width = (pixels * 360) / (256 * 2 ** map.getZoom());
  const latitude = Math.min(Math.abs(Math.round(map.getCenter().lat / 5) * 5), 80);
  const height = width * Math.cos((latitude * Math.PI) / 180);
  // In a view wider than the world, the readings go in the copy at its middle.
  const middle = map.getCenter().lng;
  const west = Math.floor(Math.max(view.getWest(), middle - 180) / width) * width;
  const cols = Math.max(1, Math.ceil((Math.min(view.getEast(), middle + 180) - west) / width));
  const [low = 0, high = 0] = [view.getSouth(), view.getNorth()].map((lat) =>
    Math.min(Math.max(lat, -MERCATOR_DEGREES), MERCATOR_DEGREES),
  );
  const south = Math.max(Math.floor(low / height) * height, -90);
  const rows = Math.max(1, Math.ceil((high - south) / height));
  const north = Math.min(south + rows * height, 90);
  return {
    west,
    south,
    east: west + cols * width,
    north,
    cols,
    rows: Math.min(rows, Math.floor(65_536 / cols)),
  };
}

/**
 * Rows are even in degrees but not on the map, so each gets its own height in pixels.
 * @param {L.Map} map
 * @param {Lattice} lattice
 * @param {Cell[]} cells
 */
function paint(map, { south, north, cols, rows }, cells) {
  /** @param {number} row */
  const y = (row) =>
    Math.round(
      map.project([south + ((north - south) * row) / rows, 0]).y - map.project([north, 0]).y,
    );
  const canvas = Object.assign(document.createElement("canvas"), {
    width: cols,
    height: Math.max(1, y(0)),
  });
  const pen = canvas.getContext("2d", { willReadFrequently: true });
  if (pen && cells.length > 0) {
    const colourOf = colourScale(
      cells,
      /** @type {"avg" | "max" | "min" | "count"} */ (state.colour),
      state.dataset,
    );
    for (const cell of cells) {
      const top = y(cell.row + 1);
      pen.fillStyle = colourOf(cell);
      pen.fillRect(cell.col, top, 1, y(cell.row) - top);
    }
  }
  return canvas.toDataURL();
}
