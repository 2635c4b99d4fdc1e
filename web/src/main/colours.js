// Colours the heat map's cells, and explains them in the legend.
import { element } from "./dom.js";
import { rangeEnd } from "./format.js";

/** Low values are hot, since a jam is what a dispatcher looks for. No step is red against green. */
const VALUES = [
  [240, 56, 107],
  [255, 138, 76],
  [255, 214, 110],
  [110, 214, 208],
  [58, 140, 240],
];
const COUNTS = [
  [48, 58, 130],
  [136, 66, 160],
  [226, 86, 110],
  [255, 164, 70],
  [255, 244, 170],
];
const TITLES = { avg: "Average", max: "Maximum", min: "Minimum", count: "Readings of" };

/** The share of cells at each end that may lie beyond the scale. */
const OUTLIERS = 0.02;

/**
 * @param {import("./api.js").Cell[]} cells not empty
 * @param {keyof typeof TITLES} measure
 * @param {string} dataset
 * @returns {(cell: import("./api.js").Cell) => string}
 */
export function colourScale(cells, measure, dataset) {
  const sorted = Float64Array.from(cells, (cell) => cell[measure] ?? 0).sort();
  const skipped = Math.floor(sorted.length * OUTLIERS);
  const low = sorted[skipped] ?? 0;
  const high = sorted.at(-1 - skipped) ?? 0;
  const [ramp, stretch] = measure === "count" ? [COUNTS, Math.log] : [VALUES, Number];
  const most = cells.reduce((count, cell) => Math.max(count, cell.count), 1);

  element("legend-title").textContent = `${TITLES[measure]} ${dataset}`;
  element("legend-ramp").style.background =
    `linear-gradient(to right, ${ramp.map((stop) => `rgb(${stop.join()})`).join()})`;
  element("legend-low").textContent = rangeEnd(low, high - low);
  element("legend-high").textContent = rangeEnd(high, high - low);

  return (cell) => {
    const share =
      high > low
        ? (stretch(cell[measure] ?? 0) - stretch(low)) / (stretch(high) - stretch(low))
        : 0.5;
    const place = Math.min(Math.max(share, 0), 0.999) * (ramp.length - 1);
    const [below = [], above = []] = ramp.slice(Math.floor(place));
    const rgb = below.map((part, i) => Math.round(part + ((above[i] ?? 0) - part) * (place % 1)));
    // Cells with few readings are fainter.
    const opacity = 0.4 + (0.6 * Math.log1p(cell.count)) / Math.log1p(most);
    return `rgba(${rgb.join()},${opacity.toFixed(2)})`;
  };
}
