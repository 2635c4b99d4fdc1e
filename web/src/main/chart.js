// A line chart over time that fills its parent's width.
import { figure } from "./format.js";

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
 * A point between two gaps is on no line, so it gets a dot even where the others get none.
 * @type {(self: uPlot, series: number, showAll: boolean) => number[] | null}
 */
function lonePoints(self, series, showAll) {
  const filled = Array.from(self.data[series] ?? [], (value) => typeof value === "number");
  return showAll
    ? null
    : [...filled.keys()].filter((i) => filled[i] && !filled[i - 1] && !filled[i + 1]);
}

/**
 * Each line has its own scale, the first on the left and the second on the right, since a maximum
 * would otherwise flatten the average.
 * @param {HTMLElement} parent
 * @param {Record<string, string>} lines one or two colours, by their lines' labels
 * @returns {(points: (number | null)[][]) => void} shows points: epoch seconds, then the values
 */
export function chart(parent, lines) {
  const height = () => (innerWidth < 700 ? 110 : 190);
  /** @type {(show: (value: number) => string) => uPlot.Series.Value} */
  const pointedOrLast = (show) => (self, value, series, index) => {
    const shown = index === null ? self.data[series]?.at(-1) : value;
    return typeof shown === "number" ? show(shown) : "–";
  };
  const entries = Object.entries(lines);
  const plot = new uPlot(
    {
      width: 300,
      height: height(),
      cursor: { drag: { x: false }, y: false },
      scales: Object.fromEntries(entries.map(([label]) => [label, { range }])),
      series: [
        { label: "at", value: pointedOrLast((seconds) => timeLabel(seconds, 1)) },
        ...entries.map(([label, stroke]) => ({
          label,
          stroke,
          scale: label,
          width: 2,
          points: { fill: stroke, filter: lonePoints },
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
        ...entries.map(([scale, stroke], i) => ({
          ...AXIS,
          scale,
          stroke,
          size: 56,
          space: 24,
          side: i === 0 ? 3 : 1,
          grid: { ...RULE, show: i === 0 },
        })),
      ],
    },
    [[]],
    parent,
  );
  new ResizeObserver(() => {
    if (parent.clientWidth > 0) plot.setSize({ width: parent.clientWidth, height: height() });
  }).observe(parent);
  return (points) => {
    const columns = plot.series.map((_, i) => points.map((point) => point[i] ?? null));
    plot.setData(/** @type {uPlot.AlignedData} */ (columns));
  };
}
