// Drawing shapes, and their figures.
/* global L */
import assert from "node:assert/strict";
import { drag, focused, linked, pageTest, pixel, shows, url, write } from "./site.js";

/** Each spot has another power of two of readings, so a count tells which spots are inside. */
const [MIDDLE, EAST, NORTH, NORTHEAST] = [1, 2, 4, 8];

/** @param {number} time */
const spots = (time) =>
  ["50,10", "50,10.015", "50.01,10", "50.01,10.015"]
    .flatMap((place, i) =>
      Array.from({ length: 2 ** i }, (_, k) => `car-${k},${time},${place},30\n`),
    )
    .join("");

/** @type {(page: import("./site.js").Page, kind: string, count: number) => Promise<void>} */
async function holds(page, kind, count) {
  await shows(page, "#region-title", `in this ${kind}`);
  await shows(page, "#region-count", new RegExp(`^${count}$`));
}

export function testRegions() {
  pageTest("text in a link stays text", async (visit) => {
    const page = await visit(`${url}/#box=1,2,3,4&dataset=${encodeURIComponent("<b id=x>bold")}`);
    await shows(page, "#stale", "name must match");
    await shows(page, "#region-title", "<b id=x>bold");
    assert.equal(await page.locator("#x").count(), 0);
  });

  pageTest("a long edge is drawn where the nodes count it", async (visit) => {
    const page = await visit(`${url}/#map=5,50,10`);
    const drawn = await page.evaluate(async (path) => {
      /** @type {typeof import("../main/shapes.js")} */
      const { layersOf } = await import(path);
      const points = [L.latLng(40, 0), L.latLng(60, 20)];
      const map = L.map(document.createElement("div")).setView([50, 10], 5);
      const [line] = /** @type {L.Polyline[]} */ (
        layersOf({ kind: "corridor", points, metres: 50 }, map)
      );
      return line?.toGeoJSON().geometry.coordinates.flat(2) ?? [];
    }, "/page/shapes.js");
    assert.match(drawn.join(), /,10,50,/);
  });

  pageTest("a district's long edge is drawn where the nodes count it", async (visit) => {
    const page = await visit(`${url}/#map=5,50,10`);
    const drawn = await page.evaluate(async (path) => {
      /** @type {typeof import("../main/district-layers.js")} */
      const { layerOf } = await import(path);
      const ring = JSON.parse("[[0, 40], [20, 60], [20, 40], [0, 40]]");
      /** @type {GeoJSON.Geometry} */
      const polygons = { type: "MultiPolygon", coordinates: [[ring]] };
      /** @type {GeoJSON.Geometry} */
      const geometry = { type: "GeometryCollection", geometries: [polygons] };
      const layer = layerOf({ type: "Feature", properties: {}, geometry }, L.canvas());
      return JSON.stringify(layer.toGeoJSON());
    }, "/page/district-layers.js");
    assert.match(drawn, /\[10,50\]/);
  });

  pageTest("a circle, a polygon and a corridor count what is inside them", async (visit) => {
    await write("shapes", spots(Date.now() - 60_000));
    const page = await visit(`${url}/#dataset=shapes&map=13,50,10`);
    /** @type {(lat: number, lon: number) => Promise<[number, number]>} */
    const at = (lat, lon) => pixel(page, lat, lon);

    await page.click("#draw-circle");
    // It reaches the east and north spots, and its bounding box would hold the one between them.
    await drag(page, await at(50, 10), await at(50.011, 10));
    await holds(page, "circle", MIDDLE + EAST + NORTH);
    await drag(page, await at(49.989, 10), await at(50.005, 10));
    await holds(page, "circle", MIDDLE);

    await page.click("#draw-polygon");
    for (const [lat, lon] of /** @type {const} */ ([
      [50.014, 9.99],
      [50.014, 10.02],
      [49.992, 10.02],
    ])) {
      await page.mouse.click(...(await at(lat, lon)));
    }
    await page.mouse.click(...(await at(50.014, 9.99)));
    await holds(page, "polygon", EAST + NORTH + NORTHEAST);
    assert.equal(linked(page, "circle"), "");

    await page.click("#draw-corridor");
    await page.mouse.click(...(await at(50, 9.98)));
    await page.mouse.dblclick(...(await at(50, 10.02)));
    await holds(page, "corridor", MIDDLE + EAST);
    assert.match(linked(page, "map"), /^13,/);
    await page.fill("#reach", "1200");
    await page.keyboard.press("Enter");
    await holds(page, "corridor", MIDDLE + EAST + NORTH + NORTHEAST);
    await page.reload();
    await holds(page, "corridor", MIDDLE + EAST + NORTH + NORTHEAST);
  });

  pageTest("the keyboard draws, and keeps its focus when the region closes", async (visit) => {
    await write("keys", spots(Date.now() - 60_000));
    const page = await visit(`${url}/#dataset=keys&map=13,50,10`);
    await page.press("#draw-corridor", "Enter");
    await page.keyboard.press("Space");
    await page.keyboard.press("ArrowUp");
    await page.waitForURL(/map=13,50\.008/);
    await page.keyboard.press("Space");
    await page.keyboard.press("Enter");
    await holds(page, "corridor", MIDDLE);
    await page.press("#region-close", "Enter");
    assert.ok(await page.isHidden("#region"));
    assert.equal(await focused(page), "draw-corridor");
    await page.keyboard.press("Enter");
    await page.keyboard.press("Escape");
    assert.ok(await page.isHidden("#hint"));
  });

  for (const kind of ["box", "circle", "corridor"]) {
    pageTest(`Space, the arrows and Enter draw a ${kind}`, async (visit) => {
      const page = await visit(`${url}/#dataset=speed&map=13,50,10`);
      await page.press(`#draw-${kind}`, "Enter");
      await page.keyboard.press("Space");
      await page.keyboard.press("ArrowUp");
      await page.waitForURL(/map=13,50\.008/);
      await page.keyboard.press("ArrowRight");
      await page.waitForURL(/,10\.01/);
      await page.keyboard.press("Enter");
      assert.notEqual(linked(page, kind), "");
    });
  }

  pageTest("the filter leaves parked cars out of the map and the region", async (visit) => {
    const now = Date.now() - 1000;
    await write("parked", `a,${now},50,10,0\nb,${now},50,10,30\nc,${now},50,10,60\n`);
    const page = await visit(`${url}/#dataset=parked&map=13,50,10&circle=10,50.001,500`);
    await shows(page, "#region-avg", /^30$/);
    await page.click("#filter");
    await shows(page, "#region-avg", /^45$/);
    await shows(page, "#legend-low", /^45$/);
    await shows(page, "#legend-title", "values from 3");
    await page.fill("#max-value", "50");
    await page.keyboard.press("Enter");
    await shows(page, "#region-count", /^1$/);
    await page.click("#filter");
    await shows(page, "#region-count", /^3$/);
  });
}
