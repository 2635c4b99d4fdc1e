// A line chart over time that fills its parent's width.
import { clock, figure } from "./format.js";

/** @typedef {[seconds: number, value: number | null]} Point */

const RULE = { stroke: "#232d3d", width: 1 };
const AXIS = {
  stroke: "#97a4b7",
  grid: RULE,
  ticks: RULE,
  font: "11px Inter, system-ui, sans-serif",
};
const DAY_SECONDS = 86_400;

/** @type {(seconds: number, spacingSeconds: number) => string} */
function timeLabel(seconds, spacingSeconds) {
  const date = new Date(1000 * seconds);
  if (spacingSeconds >= DAY_SECONDS) return date.toLocaleDateString();
  return date.toTimeString().slice(0, spacingSeconds < 60 ? 8 : 5);
}

/**
 * Leaves a margin, so that a change in the last digit does not look like a leap.
 * @type {uPlot.Range.Function}
 */
function range(_, low, high) {
  const margin = Math.max((high - low) / 10, Math.abs(high) / 50) || 1;
  return [low < 0 ? low - margin : Math.max(0, low - margin), high + margin];
}

/**
 * A point between two gaps is on no line, so it gets a dot even where the others get none. A gap
 * is null; a time that only another line has is undefined.
 * @type {(self: uPlot, series: number, showAll: boolean) => number[] | null}
 */
function lonePoints(self, series, showAll) {
  const values = Array.from(self.data[series] ?? []);
  const own = [...values.keys()].filter((i) => values[i] !== undefined);
  const filled = own.map((i) => values[i] !== null);
  return showAll ? null : own.filter((_, k) => filled[k] && !filled[k - 1] && !filled[k + 1]);
}

/**
 * A line's value where the pointer is, or else its last.
 * @type {(show: (value: number) => string) => uPlot.Series.Value}
 */
const pointedOrLast = (show) => (self, _value, series, index) => {
  const shown = Array.from(self.data[series] ?? [])
    .slice(0, index === null ? undefined : index + 1)
    .findLast((value) => value !== undefined);
  return typeof shown === "number" ? show(shown) : "–";
};

/**
 * All lines share one scale, so that a higher line is a higher value.
 * @param {HTMLElement} parent
 * @param {{label: string, stroke: string, dash?: number[]}[]} lines
 * @returns {(points: Point[][]) => void} shows the points of each line
 */
export function chart(parent, lines) {
  const height = () => (innerWidth < 700 || innerHeight < 600 ? 110 : 170);
  const plot = new uPlot(
    {
      width: 300,
      height: height(),
      cursor: { drag: { x: false }, y: false },
      // uPlot would widen a single time by years.
      scales: { x: { range: (_, from, to) => [from < to ? from : to - 60, to] }, y: { range } },
      series: [
        { label: "at", value: pointedOrLast((seconds) => clock(1000 * seconds)) },
        ...lines.map((line) => ({
          ...line,
          width: 2,
          points: { fill: line.stroke, filter: lonePoints },
          value: pointedOrLast(figure),
        })),
      ],
      axes: [
        {
          ...AXIS,
          size: 28,
          space: 56,
          // uPlot offers the first round time even if it lies past the end.
          filter: (self, splits) =>
            splits.map((at) => (at <= (self.scales.x?.max ?? at) ? at : null)),
          values: (_, splits, _axis, _space, spacing) =>
            splits.map((at) => (Number.isInteger(at) ? timeLabel(at, spacing) : null)),
        },
        { ...AXIS, size: 48, space: 16 },
      ],
    },
    [[]],
    parent,
  );
  new ResizeObserver(() => {
    if (parent.clientWidth > 0) plot.setSize({ width: parent.clientWidth, height: height() });
  }).observe(parent);
  return (points) => {
    const tables = lines.map((_, i) => {
      const line = points[i] ?? [];
      const table = [line.map(([at]) => at), line.map(([, value]) => value)];
      return /** @type {uPlot.AlignedData} */ (table);
    });
    plot.setData(uPlot.join(tables));
  };
}
