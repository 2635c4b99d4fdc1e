// Dropped files of districts and roads.
import assert from "node:assert/strict";
import { eventually } from "./nodes.js";
import { BERLIN, focused, pageTest, pixel, shows, url, write, writeTagged } from "./site.js";

/** @typedef {import("./site.js").Page} Page */

const MARKUP = "<img id=x src=x onerror=alert(1)>";

/** @type {(name: string, geometry: object | null) => object} */
const feature = (name, geometry) => ({
  type: "Feature",
  properties: { code: 7, state_name: "Hesse", ward_name: name },
  geometry,
});

/** @param {number} west */
const square = (west) => ({
  type: "Polygon",
  coordinates: [
    [
      [west, 50],
      [west + 0.01, 50],
      [west + 0.01, 50.01],
      [west, 50.01],
    ],
  ],
});

const FEATURES = [
  feature("Empty", square(10.02)),
  feature("Nowhere", null),
  feature("East", square(10.01)),
  feature(MARKUP, square(10)),
  feature("Ring road", {
    type: "LineString",
    coordinates: [
      [10, 50.02],
      [10.03, 50.02],
    ],
  }),
];

/** @type {(page: Page, text: string) => Promise<void>} */
export async function drop(page, text) {
  const dataTransfer = await page.evaluateHandle((text) => {
    const transfer = new DataTransfer();
    transfer.items.add(new File([text], "wards.geojson"));
    return transfer;
  }, text);
  await page.dispatchEvent("#map", "dragover", { dataTransfer });
  await shows(page, "#drop", "Drop a GeoJSON file");
  await page.dispatchEvent("#drop", "drop", { dataTransfer });
}

/** @type {(page: Page, names: string[]) => Promise<void>} */
const ranks = (page, names) =>
  eventually(`the order is ${names}`, async () => {
    return (await page.locator("#ranking .name").allTextContents()).join() === names.join();
  });

/** @type {(page: Page, at: [number, number]) => Promise<number[]>} Red, green and blue. */
const colourAt = (page, at) =>
  page.locator("#map canvas").evaluate((/** @type {HTMLCanvasElement} */ canvas, [x, y]) => {
    const { left, top } = canvas.getBoundingClientRect();
    return [...(canvas.getContext("2d")?.getImageData(x - left, y - top, 1, 1).data ?? [])];
  }, at);

/** @type {(page: Page, at: [number, number]) => Promise<number>} */
const redAt = async (page, at) => (await colourAt(page, at))[0] ?? NaN;

/** @param {object[]} features */
const collection = (features) => JSON.stringify({ type: "FeatureCollection", features });

/** @type {(id: string, where: string, geometry: object) => object} As in the manual's routing. */
const directed = (id, where, geometry) => ({
  type: "Feature",
  id,
  properties: { radius: 15, where },
  geometry,
});

/** @param {number[]} latitudes */
const along = (...latitudes) => ({
  type: "LineString",
  coordinates: latitudes.map((lat) => [10.005, lat]),
});

/** @param {string} dataset It gets a northbound jam and a free way south. */
const jamOneWay = (dataset) =>
  writeTagged(
    dataset,
    ["a,12,0,car", "b,109,180,car"].map((row) => `${row},${Date.now() - 1000},50.005,10.005\n`),
  );

export function testDistricts() {
  const point = { type: "Point", coordinates: [10.005, 50.005] };
  for (const [i, [kind, jammed, free]] of /** @type {const} */ ([
    ["one line", along(50, 50.01), along(50, 50.01)],
    ["a line and its reverse", along(50, 50.01), along(50.01, 50)],
    ["a part of a line", along(50.004, 50.006), along(50, 50.01)],
    ["one point", point, point],
    ["one area", square(10), square(10)],
    ["a line in an area", along(50, 50.01), square(10)],
  ]).entries()) {
    pageTest(`a jam shows where features share ${kind}, whichever is chosen`, async (visit) => {
      await jamOneWay(`shared${i}`);
      const page = await visit(`${url}/#dataset=shared${i}&scale=12,109`);
      await drop(
        page,
        collection([
          directed("north", "heading:315..45", jammed),
          directed("south", "heading:135..225", free),
          directed("east", "heading:45..135", free),
        ]),
      );
      await shows(page, "#ranking", "109");
      const middle = await pixel(page, 50.005, 10.005);
      const isRed = async () => {
        const [red = 0, green = 0] = await colourAt(page, middle);
        return red > 200 && green < 90;
      };
      await eventually("the jam shows", isRed);
      await page.click("#ranking li:nth-child(2) button");
      await shows(page, "#region-avg", "109");
      await page.evaluate(() => new Promise(requestAnimationFrame));
      assert.ok(await isRed());
    });
  }

  pageTest("roads are named by their ids, and a line tells of both its ways", async (visit) => {
    await jamOneWay("named");
    const page = await visit(`${url}/#dataset=named`);
    await drop(
      page,
      collection([
        directed("north", "heading:315..45", along(50, 50.01)),
        directed("south", "heading:135..225", along(50.01, 50)),
        directed("street", "heading:315..45", along(50.02, 50.03)),
      ]),
    );
    await ranks(page, [
      "north (heading:315..45)",
      "south (heading:135..225)",
      "street (heading:315..45)",
    ]);
    await shows(page, "#ranking", "109");
    await page.mouse.move(...(await pixel(page, 50.005, 10.005)));
    await shows(page, ".leaflet-tooltip", /^north.*average 12 .*south.*average 109 [^s]*$/);
  });

  pageTest("a radius of 0 is not called missing", async (visit) => {
    await write("spots", `a,${Date.now() - 1000},50,10,20\n`);
    const page = await visit(`${url}/#dataset=spots`);
    const geometry = { type: "Point", coordinates: [10, 50] };
    const features = [{ type: "Feature", properties: { radius: 0 }, geometry }, feature("", null)];
    await drop(page, JSON.stringify({ type: "FeatureCollection", features }));
    await shows(page, "#districts-note", /lack of a geometry: 1/);
    assert.doesNotMatch(await page.innerText("#districts-note"), /25 m/);
  });

  pageTest(
    "dropped districts are coloured and ranked, live, and their names stay text",
    async (visit) => {
      const now = Date.now() - 1000;
      await write(
        "wards",
        `a,${now},50.005,10.005,20\nb,${now},50.005,10.015,40\nc,${now},50.0201,10.01,90\n`,
      );
      const page = await visit(`${url}/#dataset=wards&scale=20,90`);
      await drop(
        page,
        "\ufeff" + JSON.stringify({ type: "FeatureCollection", features: FEATURES }),
      );
      await ranks(page, [MARKUP, "East", "Ring road", "Empty"]);
      await shows(page, "#districts-note", /reach 25 m.*lack of a geometry: 1/);
      const west = await pixel(page, 50.005, 10.005);
      await eventually("the slowest is red", async () => (await redAt(page, west)) > 230);

      await page.mouse.click(...west);
      await shows(page, ".leaflet-tooltip", `${MARKUP}average 20`);
      await shows(page, "#region-title", `wards in ${MARKUP}`);
      await shows(page, "#region-avg", /^20$/);
      assert.equal(await page.locator("#x").count(), 0);

      await page.focus("#ranking button");
      await write("wards", `d,${Date.now()},50.005,10.005,170\n`);
      await ranks(page, ["East", "Ring road", MARKUP, "Empty"]);
      assert.equal(await page.textContent(":focus .value"), "95");
      await eventually("the fastest is blue", async () => (await redAt(page, west)) < 70);
      await page.selectOption("#ranking-order", "highest");
      await ranks(page, [MARKUP, "Ring road", "East", "Empty"]);
      await page.fill("#ranking-search", "ring");
      await shows(page, "#ranking", /^2Ring road1 reading90$/);

      await page.reload();
      await shows(page, "#region-avg", /^95$/);
      await page.press("#districts-close", "Enter");
      assert.equal(await focused(page), "districts-open");
      await page.waitForSelector("img.heat");
    },
  );

  pageTest("roads are filtered by direction and class, and show their cars", async (visit) => {
    const rows = ["a,12,90,car", "a,14,90,car", "b,110,270,car", "c,80,270,truck"].map(
      (row) => `${row},${Date.now() - 1000},50.02,10.01\n`,
    );
    await writeTagged("roads", rows);
    const page = await visit(`${url}/#dataset=roads`);
    const file = JSON.stringify({ type: "FeatureCollection", features: FEATURES });
    await drop(page, file);
    await shows(page, "#ranking", "Ring road4 readings54");
    await page.click("#ranking button");
    await shows(page, "#region-cars", /Sensors\s*3\s*Their median\s*80/);
    await page.selectOption("#tags [name=heading]", "East");
    await shows(page, "#ranking", "Ring road2 readings13");
    await shows(page, "#region-cars", /Sensors\s*1\s*Their median\s*13/);
    await page.selectOption("#tags [name=class]", "truck");
    await shows(page, "#ranking-more", "None has readings");
    await page.selectOption("#tags [name=heading]", "West");

    const other = await visit(page.url());
    await shows(other, "#problem", "This view needs wards.geojson.");
    await drop(other, file);
    await shows(other, "#region-avg", /^80$/);
    assert.ok(await other.isHidden("#problem"));
  });

  pageTest("numbers name districts, and a second file starts afresh", async (visit) => {
    const page = await visit(url + BERLIN);
    /** @param {(object | null)[]} geometries */
    const zips = (...geometries) =>
      JSON.stringify({
        type: "FeatureCollection",
        features: geometries.map((geometry, i) => ({
          type: "Feature",
          properties: { created_by: "GIS", plz: 10115 + i },
          geometry,
        })),
      });
    await drop(page, zips(square(1), square(2)));
    await ranks(page, ["10115", "10116"]);
    await page.fill("#ranking-search", "x");
    await shows(page, "#ranking-more", "No name matches");
    await drop(page, zips(null, square(1), square(2)));
    await ranks(page, ["10116", "10117"]);
    await page.goBack();
    await ranks(page, ["10115", "10116"]);
    await page.reload();
    await shows(page, "#problem", "This view needs wards.geojson.");
    await drop(page, zips(null, null, square(1), { type: "Polygon", coordinates: [[[1, 99]]] }));
    await shows(page, "#problem", "index 3");
    await page.check("#filter");
    await page.fill("#max-value", "1");
    await page.press("#max-value", "Tab");
    await shows(page, "#controls-problem", "above the second");
    await shows(page, "#freshness", "Live");
    await shows(await visit(`${url}/#dataset=speed&polygon=13,52,14`), "#problem", "cut off");
  });

  pageTest("a file that cannot be shown is refused with the cause", async (visit) => {
    const page = await visit(url + BERLIN);
    for (const [text, cause] of /** @type {const} */ ([
      ["name,lat,lon", "not GeoJSON"],
      [
        '{"type": "Polygon", "crs": {"properties": {"name": "EPSG:25833"}}}',
        "in EPSG:25833; save it in WGS 84",
      ],
      [
        '{"type": "FeatureCollection", "features": [{"crs": "EPSG:4803", "geometry": {"type": "Point", "coordinates": [0, 38]}}]}',
        "EPSG:4803",
      ],
      ['{"type": "FeatureCollection", "crs": "EPSG:4674", "features": [null, 7]}', "no feature"],
      ['{"type": "Polygon", "crs": "EPSG:4230"}', "in EPSG:4230"],
      ['{"type": "MultiPolygon", "coordinates": []}', "no feature"],
      ['{"type": "Polygon", "crs": "EPSG:4277"}', "in EPSG:4277"],
      ['{"type": "FeatureCollection", "features": [null, 7]}', "no feature"],
      ['{"type": "Polygon", "coordinates": [[[13, 52], [13, 5820000], [14, 52]]]}', "latitude"],
    ])) {
      const file = {
        name: `${MARKUP}.json`,
        mimeType: "application/json",
        buffer: Buffer.from(text),
      };
      await page.setInputFiles("#districts-file", file);
      await shows(page, "#problem", cause);
    }
    await shows(page, "#problem", MARKUP);
    assert.ok(await page.isHidden("#districts"));
  });
}
