// The heat map and its colours.
import assert from "node:assert/strict";
import { eventually } from "./nodes.js";
import { heatColours, pageTest, pixel, shows, url, write } from "./site.js";

export function testHeat() {
  pageTest(
    "a frame is one request for shared pieces, also across the antimeridian",
    async (visit) => {
      const now = Date.now() - 1000;
      await write(
        "cold",
        `a,${now},-17,179.99,-7.25\nb,${now},-17,179.99,-2\nc,${now},-17.02,-179.99,0.5\n`,
      );
      const page = await visit("about:blank");
      /** @type {string[]} */
      const frames = [];
      page.on("request", (sent) => /\/(grid|pieces)/.test(sent.url()) && frames.push(sent.url()));
      await page.goto(`${url}/#dataset=cold&map=12,-17,180`);
      await shows(page, "#legend-high", /^0\.5$/);
      await page.mouse.click(...(await pixel(page, -17, 179.99)));
      await shows(page, ".leaflet-tooltip", "average -4.63 · maximum -2 · count 2");
      await page.mouse.click(...(await pixel(page, -17.02, 180.01)));
      await shows(page, ".leaflet-tooltip", "average 0.5 · maximum 0.5 · count 1");
      assert.equal(new Set(frames).size, 1);
      assert.match(frames[0] ?? "", /pieces\?level=13&.*window=10m/);
      await page.goto(`${url}/#dataset=cold&map=1,0,0&colour=count`);
      await shows(page, "#legend", /Readings of cold.*≤ 1.*≥ 2/s);
    },
  );

  pageTest("on a fixed scale, 118 km/h is no jam", async (visit) => {
    const now = Date.now() - 1000;
    await write("fast", `a,${now},50,10,118\nb,${now},50.01,10,126\n`);
    const page = await visit(`${url}/#dataset=fast&map=12,50,10`);
    const reds = async () => (await heatColours(page)).map((colour) => Number.parseInt(colour));
    await shows(page, "#legend .following", /≤ 118\s*follows the view\s*≥ 126/);
    await eventually("one cell is red", async () => (await reds()).some((red) => red > 230));
    await page.click("#scale-fixed");
    assert.equal(await page.inputValue("#scale-high"), "126");
    await page.fill("#scale-low", "0");
    await page.fill("#scale-high", "130");
    await page.keyboard.press("Enter");
    await page.waitForURL(/scale=0,130/);
    await eventually(
      "both are blue",
      async () => (await reds()).filter((red) => red < 100).length === 2,
    );
  });
}
