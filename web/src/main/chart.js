// A line chart over time that fills its parent's width.

const INK = "#97a4b7";
const RULE = { stroke: "#232d3d", width: 1 };

/**
 * @param {HTMLElement} parent
 * @param {Record<string, string>} lines each line's colour, by its label
 * @returns {(points: (number | null)[][]) => void} shows points of epoch seconds, then each line's value
 */
export function chart(parent, lines) {
  const axis = { stroke: INK, grid: RULE, ticks: RULE, font: "11px Inter, system-ui, sans-serif" };
  const height = () => (innerWidth < 700 ? 110 : 190);
  const plot = new uPlot(
    {
      width: 300,
      height: height(),
      cursor: { drag: { x: false }, y: false },
      series: [
        { label: "at", value: "{HH}:{mm}:{ss}" },
        ...Object.entries(lines).map(([label, stroke]) => ({ label, stroke, width: 2 })),
      ],
      axes: [
        { ...axis, size: 38, space: 70 },
        { ...axis, size: 52 },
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
