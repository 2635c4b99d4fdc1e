// A tooltip that stays on the screen.

/** @param {L.Map} map */
export function tooltipOn(map) {
  const tooltip = L.tooltip({ direction: "top", offset: [0, -4], permanent: true });
  return {
    /** @type {(content: HTMLElement, place: L.LatLng) => void} */
    show(content, place) {
      tooltip.setContent(content).setLatLng(place).addTo(map);
      // Near the screen's side, it moves along so that all of it shows.
      const half = (tooltip.getElement()?.offsetWidth ?? 0) / 2;
      const { x, y } = map.latLngToContainerPoint(place);
      const inside = Math.min(Math.max(x, half), map.getSize().x - half);
      tooltip.setLatLng(map.containerPointToLatLng([inside, y]));
    },
    close: () => tooltip.close(),
  };
}
