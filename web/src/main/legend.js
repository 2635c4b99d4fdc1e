// Explains the colours, and lets one fix their ends.
import { colourScale, fixedEnds, measure } from "./colours.js";
import { chosenFile } from "./district-file.js";
import { element, field, setField, setText } from "./dom.js";
import { rangeEnd, valueRange } from "./format.js";
import { follow, go, state, valueBounds } from "./state.js";
import { takeTyped } from "./typed-fields.js";

/** @typedef {import("./api.js").Figures} Figures */

const ENDS = ["scale-low", "scale-high"];
const TITLES = { avg: "Average", max: "Maximum", min: "Minimum", count: "Readings of" };

/** The ends on the screen, from which a fixed scale starts. */
let ends = { low: 0, high: 1 };

/**
 * @param {Figures[]} shown all that is to be coloured
 * @returns {(figures: Figures) => string} the colour of each
 */
export function showLegend(shown) {
  const { low, high, stops, colourOf } = colourScale(shown);
  ends = { low, high };
  element("legend").hidden = shown.length === 0;
  const tags = state.where && (chosenFile() ? state.where : "all tags");
  setText(
    element("legend-title"),
    [`${TITLES[measure()]} ${state.dataset}`, valueRange(valueBounds()), tags]
      .filter(Boolean)
      .join(", "),
  );
  element("legend-ramp").style.background = `linear-gradient(to right, ${stops.join()})`;
  setText(element("legend-low"), rangeEnd(low, high - low));
  setText(element("legend-high"), rangeEnd(high, high - low));
  return colourOf;
}

export function hideLegend() {
  element("legend").hidden = true;
}

export function showScaleSwitch() {
  const judge = takeTyped(ENDS, "scale-problem", complaint, () => {
    if (fixedEnds()) go({ scale: typedEnds().join() });
  });
  follow(["scale"], () => {
    const fixed = fixedEnds();
    field("scale-fixed").checked = fixed !== null;
    element("legend").classList.toggle("fixed", fixed !== null);
    setField("scale-low", `${fixed?.[0] ?? ""}`);
    setField("scale-high", `${fixed?.[1] ?? ""}`);
    judge();
  });
  field("scale-fixed").addEventListener("change", () => {
    go({ scale: field("scale-fixed").checked ? roundedOut(ends).join() : "" });
  });
}

const typedEnds = () => ENDS.map((id) => field(id).valueAsNumber);

function complaint() {
  const [[low = NaN, high = NaN], fixed] = [typedEnds(), fixedEnds()];
  if (!fixed || low < high) return "";
  return `The first end must be below the second, so the scale stays from ${fixed.join(" to ")}.`;
}

/** @param {{low: number, high: number}} ends */
function roundedOut({ low, high }) {
  const unit = 10 ** Math.floor(Math.log10(high - low || Math.abs(high) || 1));
  const [below, above] = [Math.floor(low / unit), Math.ceil(high / unit)];
  return [below, Math.max(above, below + 1)].map((units) => Number((units * unit).toPrecision(15)));
}
