// The heat map: each frame's patches, painted as images over the map.
import { cellTooltip } from "./cell-tooltip.js";
import { chosenFile } from "./district-file.js";
import { element, setText } from "./dom.js";
import { fetchFrame, placeIn } from "./frame.js";
import { keepFresh } from "./freshness.js";
import { hideLegend, showLegend } from "./legend.js";
import { areaNear } from "./permit.js";
import { follow, READINGS, state } from "./state.js";

/**
 * @typedef {import("./api.js").Cell} Cell
 * @typedef {import("./frame.js").Patch} Patch
 */

const PERIOD_MILLIS = 2000;
const AREA_STYLE = { color: "#97a4b7", weight: 1, dashArray: "6", fill: false, interactive: false };

/** @param {L.Map} map */
export function showHeat(map) {
  const layer = L.layerGroup().addTo(map);
  const showCells = cellTooltip(map);

  follow([...READINGS, "file"], () => {
    layer.clearLayers();
    showCells([]);
    hideLegend();
    if (state.dataset) element("notice").hidden = true;
  });
  follow(["view", ...READINGS, "file", "where", "colour", "scale", "map"], (signal) => {
    if (state.view !== "map" || !state.dataset || chosenFile()) return;
    void keepFresh("heat", PERIOD_MILLIS, signal, async (fresh) => {
      const patches = await fetchFrame(map, signal);
      signal.throwIfAborted();
      const seen = patches.flatMap((patch) => cellsIn(patch, map.getBounds()));
      const colourOf = showLegend(seen);
      const most = seen.reduce((count, cell) => Math.max(count, cell.count), 1);
      const filled = patches.filter((patch) => patch.cells.length > 0);
      const images = await Promise.all(filled.map((patch) => paint(map, patch, colourOf, most)));
      signal.throwIfAborted();
      layer.clearLayers();
      images.forEach((image) => image.addTo(layer));
      const area = areaNear(map.getCenter().lng);
      if (area) L.rectangle(area, AREA_STYLE).addTo(layer);
      showCells(patches);
      element("notice").hidden = seen.length > 0;
      setText(element("notice"), whyEmpty(map));
      fresh();
    });
  });
}

/** @param {L.Map} map */
function whyEmpty(map) {
  if (areaNear(map.getCenter().lng)?.intersects(map.getBounds()) === false) {
    return "This is outside the token's area. Try Find data.";
  }
  return `No readings here in this time${state.values && " with these values"}. Try Find data.`;
}

/** @type {(patch: Patch, view: L.LatLngBounds) => Cell[]} */
function cellsIn(patch, view) {
  const [low, high] = [placeIn(patch, view.getSouthWest()), placeIn(patch, view.getNorthEast())];
  return patch.cells.filter(
    ({ col, row }) => col >= low.col && col <= high.col && row >= low.row && row <= high.row,
  );
}

/**
 * Rows are even in degrees but not on the map, so each gets its own height in pixels.
 * @param {L.Map} map
 * @param {Patch} patch
 * @param {(cell: Cell) => string} colourOf
 * @param {number} most the highest count in view; cells with fewer readings are fainter
 */
async function paint(map, { bounds, cols, rows, cells }, colourOf, most) {
  const [south, north] = [bounds.getSouth(), bounds.getNorth()];
  const lines = Array.from({ length: rows + 1 }, (_, row) =>
    Math.round(map.project([south + ((north - south) * row) / rows, 0]).y),
  );
  /** @param {number} row */
  const y = (row) => (lines[row] ?? 0) - (lines[rows] ?? 0);
  const canvas = Object.assign(document.createElement("canvas"), {
    width: cols,
    height: Math.max(1, y(0)),
  });
  const pen = /** @type {CanvasRenderingContext2D} */ (
    canvas.getContext("2d", { willReadFrequently: true })
  );
  for (const cell of cells) {
    pen.fillStyle = colourOf(cell);
    pen.globalAlpha = Math.min(1, 0.4 + (0.6 * Math.log1p(cell.count)) / Math.log1p(most));
    pen.fillRect(cell.col, y(cell.row + 1), 1, y(cell.row) - y(cell.row + 1));
  }
  // Decoded beforehand, a frame takes the last one's place without a flicker.
  const image = Object.assign(new Image(), { src: canvas.toDataURL() });
  await image.decode();
  return L.imageOverlay(image.src, bounds, { className: "heat", zIndex: -1 });
}
