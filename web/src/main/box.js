// Draws the box on the map, with a mouse or a finger.
import { element } from "./dom.js";
import { follow, numbers, state, update } from "./state.js";

/** A shorter drag is a slip of the hand. */
const LEAST_PIXELS = 4;

/** @returns {L.LatLngBounds | null} */
export function boxBounds() {
  const [west, south = 0, east = 0, north = 0] = numbers(state.box, 4);
  if (west === undefined) return null;
  return L.latLngBounds([south, west], [north, east < west ? east + 360 : east]);
}

/** @param {L.LatLngBounds} bounds */
function choose(bounds) {
  const edges = [bounds.getWest(), bounds.getSouth(), bounds.getEast(), bounds.getNorth()];
  update({ box: edges.map((edge) => Number(edge.toFixed(6))).join() });
}

/** @param {L.Map} map */
export function showBox(map) {
  const outline = L.rectangle(
    [
      [0, 0],
      [0, 0],
    ],
    { color: "#fff", weight: 2, fillOpacity: 0.06, interactive: false },
  );
  /** @param {L.LatLngBounds | null} bounds */
  const show = (bounds) => (bounds ? outline.setBounds(bounds).addTo(map) : outline.remove());
  follow(["box"], () => show(boxBounds()));

  // While drawing, a sheet over the map takes the pointer, so the map does not pan.
  const sheet = element("drawing");
  /** @type {PointerEvent | null} */
  let start = null;
  /** @param {boolean} on */
  const setDrawing = (on) => {
    start = null;
    sheet.hidden = !on;
    element("draw").setAttribute("aria-pressed", String(on));
    element("draw").textContent = on ? "Drag on map" : "Draw a box";
    show(boxBounds());
  };
  /** @type {(from: PointerEvent, to: PointerEvent) => L.LatLngBounds} */
  const between = (from, to) =>
    L.latLngBounds(map.mouseEventToLatLng(from), map.mouseEventToLatLng(to));

  sheet.addEventListener("pointerdown", (event) => {
    start = event;
    sheet.setPointerCapture(event.pointerId);
  });
  sheet.addEventListener("pointermove", (event) => start && show(between(start, event)));
  sheet.addEventListener("pointerup", (event) => {
    if (!start || Math.hypot(event.x - start.x, event.y - start.y) < LEAST_PIXELS) {
      start = null;
      return;
    }
    choose(between(start, event));
    setDrawing(false);
  });
  addEventListener("keydown", (event) => event.key === "Escape" && setDrawing(false));
  element("draw").addEventListener("click", () => setDrawing(Boolean(sheet.hidden)));
  element("box-view").addEventListener("click", () => choose(map.getBounds()));
  element("box-close").addEventListener("click", () => update({ box: "" }));
}
