// The chosen shape on the map, with a handle to drag at each of its points.
import { choiceOf, chosenShape, KINDS, layersOf } from "./shapes.js";
import { follow, go } from "./state.js";

const HANDLE = L.divIcon({ className: "handle", iconSize: [28, 28] });

/**
 * Returns a function that shows one shape at a time, or none.
 * @param {L.Map} map
 * @returns {(shape: import("./shapes.js").Shape | null) => void}
 */
export function outline(map) {
  const layer = L.layerGroup().addTo(map);
  /** @type {import("./shapes.js").Shape | null} */
  let shown = null;
  const draw = () => {
    layer.clearLayers();
    if (shown) layersOf(shown, map).forEach((part) => part.addTo(layer));
  };
  map.on("zoomend", draw);
  return (shape) => {
    shown = shape;
    draw();
  };
}

/** @param {L.Map} map */
export function showChosenShape(map) {
  const show = outline(map);
  const handles = L.layerGroup().addTo(map);
  follow([...KINDS], () => {
    const shape = chosenShape();
    show(shape);
    handles.clearLayers();
    shape?.points.forEach((start, i) => {
      const handle = L.marker(start, { icon: HANDLE, draggable: true, keyboard: false });
      const dragged = () => {
        const to = handle.getLatLng();
        const points = shape.points.with(i, to);
        const edge = points[1];
        // A circle's centre takes its edge along.
        if (shape.kind === "circle" && i === 0 && edge) {
          points[1] = L.latLng(to.lat + edge.lat - start.lat, to.lng);
        }
        return { ...shape, points };
      };
      handle
        .on("drag", () => show(dragged()))
        .on("dragend", () => go(choiceOf(dragged())))
        .addTo(handles);
    });
  });
}
