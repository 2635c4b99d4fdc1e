// The drawing tools, for a mouse, a finger or the keyboard.
import { element, field } from "./dom.js";
import { outline } from "./outline.js";
import { areaNear } from "./permit.js";
import { choiceOf, fewestPoints, KINDS } from "./shapes.js";
import { follow, go } from "./state.js";

/** @typedef {import("./shapes.js").Kind} Kind */

/** A shorter drag is a slip of the hand, and a nearer click means the same point. */
const NEAR_PIXELS = 8;

const HINTS = {
  box: "Drag from corner to corner.",
  circle: "Drag from the centre to the edge.",
  polygon: "Click or tap each corner.",
  corridor: "Click or tap along the road.",
};

/** @type {(kind: Kind | null) => boolean} These take two points, and so one drag. */
const isDragged = (kind) => kind === "box" || kind === "circle";

/** @param {L.Map} map */
export function showDrawing(map) {
  const surface = map.getContainer();
  const sketch = outline(map);
  const dots = L.layerGroup().addTo(map);
  /** @type {Kind | null} */
  let kind = null;
  /** @type {L.LatLng[]} */
  let points = [];
  /** @type {L.LatLng | undefined} Where the sketch reaches, beyond the points that are set. */
  let sketched;

  /** @type {(kind: Kind, points: L.LatLng[]) => import("./shapes.js").Shape} */
  const shapeOf = (kind, points) => ({ kind, points, metres: Number(field("reach").defaultValue) });

  /** @param {L.LatLng[]} next where the pointer is, if it shows */
  function show(...next) {
    [sketched] = next;
    sketch(kind && points.length > 0 ? shapeOf(kind, [...points, ...next]) : null);
    dots.clearLayers();
    for (const point of points) {
      L.circleMarker(point, { radius: 4, color: "#fff", interactive: false }).addTo(dots);
    }
    element("draw-done").toggleAttribute("disabled", !kind || points.length < fewestPoints(kind));
  }

  /** @param {Kind | null} tool */
  function take(tool) {
    if (kind && element("hint").contains(document.activeElement)) element(`draw-${kind}`).focus();
    [kind, points] = [tool, []];
    for (const each of KINDS) {
      element(`draw-${each}`).setAttribute("aria-pressed", String(each === kind));
    }
    element("hint").hidden = !kind;
    element("hint-text").textContent = kind && HINTS[kind];
    element("draw-done").hidden = isDragged(kind);
    surface.classList.toggle("drawing", kind !== null);
    surface.classList.toggle("dragged", isDragged(kind));
    map.dragging[isDragged(kind) ? "disable" : "enable"]();
    if (kind) map.doubleClickZoom.disable();
    // The click that ends a shape may be the first half of a double click.
    else setTimeout(() => kind || map.doubleClickZoom.enable(), 500);
    show();
  }

  function finish() {
    if (!kind || points.length < fewestPoints(kind)) return;
    const shape = shapeOf(kind, points);
    take(null);
    go(choiceOf(shape));
  }

  /** @param {L.LatLng} point */
  function add(point) {
    /** @param {L.LatLng | undefined} other */
    const isAt = (other) =>
      other && map.project(other).distanceTo(map.project(point)) < NEAR_PIXELS;
    if (isAt(points.at(-1)) || (kind === "polygon" && isAt(points[0]))) return finish();
    const across = points[0] && map.project(points[0]).subtract(map.project(point));
    if (kind === "box" && across && Math.min(Math.abs(across.x), Math.abs(across.y)) < 1) return;
    points.push(point);
    show();
    if (isDragged(kind)) finish();
  }

  /** @param {PointerEvent} event */
  const onPress = (event) => {
    const onControl = event.target instanceof Element && event.target.closest(".leaflet-control");
    if (!isDragged(kind) || !event.isPrimary || event.button !== 0 || onControl) return;
    surface.setPointerCapture(event.pointerId);
    add(map.mouseEventToLatLng(event));
  };
  surface.addEventListener("pointerdown", onPress);
  surface.addEventListener("pointerup", (event) => {
    if (isDragged(kind) && event.isPrimary && points.length > 0) add(map.mouseEventToLatLng(event));
  });
  surface.addEventListener("pointermove", (event) => kind && show(map.mouseEventToLatLng(event)));
  map.on("click", ({ latlng }) => kind && !isDragged(kind) && add(latlng));
  map.on("move", () => kind && surface.matches(":focus-visible") && show(map.getCenter()));

  surface.addEventListener("keydown", (event) => {
    if (!kind || event.target !== surface) return;
    if (event.key === " ") add(map.getCenter());
    if (event.key === "Enter") {
      // The middle is the last point if one is lacking, or if the sketch reaches there.
      const lacking = fewestPoints(kind) - points.length;
      if (lacking === 1 || (lacking < 1 && sketched?.equals(map.getCenter()))) add(map.getCenter());
      finish();
    }
    if (event.key === "Backspace" && points.pop()) show();
  });
  addEventListener("keydown", (event) => event.key === "Escape" && kind && take(null));
  for (const tool of KINDS) {
    element(`draw-${tool}`).addEventListener("click", () => {
      take(tool === kind ? null : tool);
      if (kind) surface.focus();
    });
  }
  follow(["dataset"], () => kind && take(null));
  element("draw-done").addEventListener("click", finish);
  element("draw-cancel").addEventListener("click", () => take(null));
  element("box-view").addEventListener("click", () => {
    const view = map.getBounds();
    const area = areaNear(view.getCenter().lng);
    const limits = area?.intersects(view) ? area : view;
    const corners = [view.getSouthWest(), view.getNorthEast()].map(({ lat, lng }) =>
      L.latLng(
        Math.min(Math.max(lat, limits.getSouth()), limits.getNorth()),
        Math.min(Math.max(lng, limits.getWest()), limits.getEast()),
      ),
    );
    take(null);
    go(choiceOf(shapeOf("box", corners)));
  });
}
