// A dropped file's districts in place of the heat map: coloured, ranked, and all at one cut.
import { aggregate, geoJsonBody } from "./api.js";
import { chosenFile } from "./district-file.js";
import { coincide, drawnOf, EMPTY, haloOf, layerOf, stacked, styleOf } from "./district-layers.js";
import { element, make } from "./dom.js";
import { figure, summary } from "./format.js";
import { keepFresh } from "./freshness.js";
import { showLegend } from "./legend.js";
import { ranking } from "./ranking.js";
import { chosenShape, NO_REGION } from "./shapes.js";
import { follow, go, READINGS, state, timeBounds, valueBounds } from "./state.js";
import { tooltipOn } from "./tooltip.js";

/** @typedef {import("./district-layers.js").Drawn} Drawn */

const PERIOD_MILLIS = 2000;
/** Each question carries the outlines, so a large file is asked about less often. */
const BYTES_A_MILLI = 100;
/** A tooltip tells of so many features in one place. */
const MOST_TOLD = 4;

/** @param {number} index */
const choose = (index) => go({ ...NO_REGION, district: `${index}` });

/**
 * @param {L.Map} map
 * @returns {() => L.LatLngBounds | null} what holds all districts, while there are any
 */
export function showDistricts(map) {
  const renderer = L.canvas({ tolerance: 4 });
  const group = L.featureGroup().addTo(map);
  const halo = L.layerGroup().addTo(map);
  /** @type {Drawn[]} In the file's order. */
  let drawn = [];
  const tooltip = tooltipOn(map);
  /** @type {Drawn | undefined} */
  let pointed;
  let pointedAt = map.getCenter();
  const rank = ranking((index) => {
    choose(index);
    const bounds = drawn[index]?.layer.getBounds();
    if (bounds && !map.getBounds().intersects(bounds)) map.panTo(bounds.getCenter());
  });

  function paint() {
    const districts = chosenFile()?.districts;
    if (!districts) return;
    const colourOf = showLegend(drawn.flatMap(({ figures }) => (figures?.count ? [figures] : [])));
    /** @param {Drawn["figures"]} figures */
    const colour = (figures) => (figures?.count ? colourOf(figures) : EMPTY);
    const chosen = drawn[Number.parseInt(state.district)];
    halo.clearLayers();
    const rim = chosen && layerOf(chosen.feature, renderer, false).setStyle(haloOf(chosen, map));
    const order = stacked(drawn);
    for (const { layer, feature, figures } of order) {
      layer.setStyle(styleOf(feature, colour(figures), map)).bringToFront();
    }
    if (rim) {
      rim.addTo(halo);
      order.forEach(({ layer, area }) => area === 0 && layer.bringToFront());
    }
    describe();
    rank(
      districts.map(({ name }, i) => {
        const figures = drawn[i]?.figures;
        return { name, figures, colour: colour(figures) };
      }),
    );
  }

  function describe() {
    const [districts, top] = [chosenFile()?.districts, pointed];
    if (!districts || !top) return void tooltip.close();
    const here = stacked(drawn.filter((other) => coincide(other, top))).reverse();
    const lines = here.slice(0, MOST_TOLD).map((one) => {
      const name = make("strong", "", districts[drawn.indexOf(one)]?.name ?? "");
      return make("div", "", name, one.figures ? summary(one.figures) : "");
    });
    const more = here.length - lines.length;
    tooltip.show(make("div", "", ...lines, more > 0 ? `and ${figure(more)} more` : ""), pointedAt);
  }

  /** @param {L.LeafletMouseEvent} event */
  function point({ type, target, latlng }) {
    const busy = map.getContainer().classList.contains("drawing");
    pointed = type === "mouseout" || busy ? undefined : drawn.find(({ layer }) => layer === target);
    pointedAt = latlng;
    describe();
    if (type === "click" && pointed) choose(drawn.indexOf(pointed));
  }

  follow(["file"], () => {
    const file = chosenFile();
    element("districts").hidden = !file;
    group.clearLayers();
    halo.clearLayers();
    pointed = undefined;
    describe();
    drawn = (file?.districts ?? []).map(({ feature }) => drawnOf(feature, renderer));
    for (const { layer } of drawn) {
      layer.on({ mousemove: point, mouseout: point, click: point }).addTo(group);
    }
  });
  follow(["view", "file", "where", ...READINGS], () => {
    drawn.forEach((one) => (one.figures = undefined));
    paint();
  });
  follow(["district", "colour", "scale"], paint);
  map.on("zoomend", paint);

  follow(["view", "file", "where", ...READINGS], (signal) => {
    const file = chosenFile();
    if (!file || !state.dataset || state.view !== "map") return;
    element("districts-title").textContent = [file.name, state.where].filter(Boolean).join(" · ");
    const packed = geoJsonBody(file.districts.map(({ feature }) => feature));
    const period = packed.then(({ size }) => {
      const millis = PERIOD_MILLIS + size / BYTES_A_MILLI;
      if (!signal.aborted) {
        element("districts-note").textContent =
          `${figure(file.districts.length)} in all, renewed every ${Math.round(millis / 1000)} s. ${file.note}`;
      }
      return millis;
    });
    void keepFresh("districts", period, signal, async (fresh) => {
      const body = await packed;
      const query = { ...timeBounds(), ...valueBounds(), where: state.where };
      const answers = await aggregate(state.dataset, { body }, query, signal);
      drawn.forEach((one, i) => (one.figures = answers[i]?.[0]));
      paint();
      fresh();
    });
  });

  element("districts-close").addEventListener("click", () => {
    go({ file: "", district: "", where: chosenShape() ? state.where : "" });
    element("districts-open").focus();
  });
  return () => (drawn.length > 0 ? group.getBounds() : null);
}
