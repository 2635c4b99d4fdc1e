// Shows the figures of the heat map's cell that is pointed at or tapped.
import { make } from "./dom.js";
import { summary } from "./format.js";
import { placeIn } from "./frame.js";
import { tooltipOn } from "./tooltip.js";

/** @typedef {import("./frame.js").Patch} Patch */

/** A finger is wider than a cell, so the nearest within this many cells is meant. */
const REACH = 2;

/**
 * @param {L.Map} map
 * @returns {(frame: Patch[]) => void} takes each new frame
 */
export function cellTooltip(map) {
  const tooltip = tooltipOn(map);
  const ring = L.circleMarker([0, 0], {
    radius: 6,
    color: "#fff",
    weight: 2,
    fill: false,
    interactive: false,
  });
  /** @type {Patch[]} */
  let frame = [];
  /** @type {L.LatLng | null} */
  let pointed = null;

  function show() {
    const found = pointed && cellNear(frame, pointed);
    if (!found || map.getContainer().classList.contains("drawing")) {
      ring.remove();
      return void tooltip.close();
    }
    ring.setLatLng(found.centre).addTo(map);
    tooltip.show(make("div", "", summary(found.cell)), found.centre);
  }

  /** @param {L.LatLng | null} place */
  const point = (place) => {
    pointed = place;
    show();
  };
  map.on("mouseout movestart", () => point(null));
  map.on({ mousemove: ({ latlng }) => point(latlng), click: ({ latlng }) => point(latlng) });
  return (patches) => {
    frame = patches;
    show();
  };
}

/**
 * @param {Patch[]} frame
 * @param {L.LatLng} place
 */
function cellNear(frame, place) {
  const near = frame.flatMap((patch) => {
    const { col, row } = placeIn(patch, place);
    const { bounds, cols, rows } = patch;
    return patch.cells
      .filter((cell) => Math.abs(cell.col - col) <= REACH && Math.abs(cell.row - row) <= REACH)
      .map((cell) => ({
        cell,
        away: Math.hypot(cell.col - col, cell.row - row),
        centre: L.latLng(
          bounds.getSouth() + ((cell.row + 0.5) / rows) * (bounds.getNorth() - bounds.getSouth()),
          bounds.getWest() + ((cell.col + 0.5) / cols) * (bounds.getEast() - bounds.getWest()),
        ),
      }));
  });
  return near.sort((a, b) => a.away - b.away)[0];
}
