// Each figure stands under its own dataset and filter, and no filter is a dead end.
import assert from "node:assert/strict";
import { drop } from "./districts.js";
import { linked, pageTest, shows, url, writeTagged } from "./site.js";

/** @typedef {import("./site.js").Page} Page */

/**
 * Makes a dataset with four tagged readings, and gives a link to a circle around them.
 * @param {string} dataset
 */
async function tagged(dataset) {
  const rows = ["a,10,0,car", "b,20,0,truck", "c,110,180,car", "d,80,180,truck"].map(
    (row) => `${row},${Date.now() - 1000},50,10\n`,
  );
  await writeTagged(dataset, rows);
  return `${url}/#dataset=${dataset}&range=1h&map=13,50,10&circle=10,50,500`;
}

/** @param {unknown} [where] */
const road = (where) =>
  JSON.stringify({
    type: "Feature",
    properties: { name: "Main", where },
    geometry: { type: "Point", coordinates: [10, 50] },
  });

/**
 * Changes the node's answers on their way to the page.
 * @type {(page: Page, address: RegExp, change: (text: string) => string) => Promise<unknown>}
 */
const rewrite = (page, address, change) =>
  page.route(address, async (route) => {
    const body = change(await (await fetch(route.request().url())).text());
    await route.fulfill({ body }).catch(() => {});
  });

export function testLabels() {
  pageTest("a link's filter shows, and the rest stays when one tag changes", async (visit) => {
    const page = await visit(`${await tagged("arcs")}&where=class:car|truck,heading:350..10`);
    await shows(page, "#region-avg", /^15$/);
    await page.selectOption("#tags [name=class]", "truck");
    assert.equal(linked(page, "where"), "heading:350..10,class:truck");
    assert.equal(await page.textContent("#tags [name=heading] :checked"), "350..10");
    await shows(page, "#region-avg", /^20$/);
  });

  pageTest("a link's tag that the dataset lacks can be cleared", async (visit) => {
    const page = await visit(`${await tagged("lacking")}&where=lane:left`);
    await shows(page, "#stale", "lane");
    await page.selectOption("#tags [name=lane]", "Any");
    await shows(page, "#region-count", /^4$/);
    await shows(page, "#freshness", "Live");
  });

  pageTest("the legend and the ranking say which tags they have", async (visit) => {
    const page = await visit(`${await tagged("legends")}&where=class:truck`);
    await shows(page, "#legend-title", "all tags");
    await drop(page, road());
    await shows(page, "#ranking", "Main2 readings50");
    await shows(page, "#legend-title", "class:truck");
    await shows(page, "#districts-title", "class:truck");
  });

  pageTest("a feature's own filter is shown, or refused as the API does", async (visit) => {
    const page = await visit(await tagged("own"));
    await page.waitForSelector("#tags select");
    await drop(page, road("class=truck"));
    await shows(page, "#problem", "class=truck");
    await drop(page, road("class:truck"));
    await shows(page, "#ranking", "Main (class:truck)2 readings50");
  });

  pageTest("a feature's filter that is no text is refused, not dropped", async (visit) => {
    const page = await visit(await tagged("objects"));
    for (const where of [{ class: "truck" }, ["class:truck"], true]) {
      await drop(page, road(where));
      await shows(page, "#problem", "the feature at index 0");
      assert.ok(await page.isHidden("#districts"));
      await page.click("#problem-close");
    }
  });

  pageTest("a complaint stays for as long as its fields are not in force", async (visit) => {
    const [from, to] = [-1, 1].map((hours) => new Date(Date.now() + hours * 3.6e6).toISOString());
    const link = await tagged("refused");
    const page = await visit(link.replace("1h", `between&from=${from}&to=${to}`));
    await shows(page, "#region-count", /^4$/);
    await page.fill("#from", "2999-01-01T00:00");
    await page.check("#filter");
    await shows(page, "#region-size", "values from 3");
    assert.match(await page.innerText("#controls"), /To is before From/);
    await page.fill("#max-value", "1");
    await page.press("#max-value", "Tab");
    assert.match(await page.innerText("#controls"), /To is before From.*above the second/s);
    await page.fill("#from", "2020-01-01T00:00");
    assert.doesNotMatch(await page.innerText("#controls"), /before From/);
    assert.match(await page.innerText("#controls"), /above the second/);
    await page.uncheck("#filter");
    assert.doesNotMatch(await page.innerText("#controls"), /stays as it was/);
  });

  pageTest("half a time or half a number is not taken for none", async (visit) => {
    const time = "between&from=2020-01-01T00:00:00Z&to=2020-01-02T00:00:00Z&values=3,";
    const page = await visit((await tagged("halves")).replace("1h", time));
    await shows(page, "#region-count", /^0$/);
    await page.press("#to", "Backspace");
    await page.press("#max-value", "-");
    await page.press("#max-value", "Tab");
    assert.equal(linked(page, "to"), "2020-01-02T00:00:00Z");
    assert.match(await page.innerText("#controls"), /time is incomplete.*no number/s);
  });

  pageTest("a link's time that no field can show is written out", async (visit) => {
    const page = await visit((await tagged("relative")).replace("1h", "between&from=now-5m"));
    await shows(page, "#region-count", /^4$/);
    assert.match(await page.innerText("#controls"), /From is now-5m/);
  });

  pageTest("a refused scale or width says that the old one holds", async (visit) => {
    const link = (await tagged("scales")).replace(/circle=.*/, "corridor=50,9.99,50,10.01,50");
    const page = await visit(`${link}&scale=0,130`);
    await page.fill("#scale-low", "200");
    await page.press("#scale-low", "Tab");
    await page.check("#filter");
    await shows(page, "#legend-title", "values from 3");
    assert.match(await page.innerText("#legend"), /scale stays from 0 to 130/);
    await page.fill("#reach", "0");
    await page.press("#reach", "Tab");
    assert.match(await page.innerText("#region"), /stays at 50 m/);
  });

  pageTest("a region's figures are all of one answer", async (visit) => {
    const link = await tagged("together");
    const page = await visit("about:blank");
    await page.clock.setFixedTime(Date.now());
    await page.goto(link.replace("1h", "10m"));
    await shows(page, "#region-median", /^20$/);
    await writeTagged(
      "together",
      ["a", "b", "c", "d"].map((car) => `${car},1000,0,car,${Date.now()},50,10\n`),
    );
    await shows(page, "#region-max", "1,000");
    assert.equal(await page.textContent("#region-median"), "510");
  });

  pageTest("sensors come as soon as a dataset is known to have tags", async (visit) => {
    const link = (await tagged("listed")).replace("1h", "between&from=2020-01-01T00:00:00Z");
    const page = await visit("about:blank");
    await page.clock.install();
    await page.clock.pauseAt(Date.now() + 60_000);
    await page.route("**/v1/datasets", async (route) => {
      await shows(page, "#region-count", /^4$/);
      await route.continue();
    });
    await page.goto(link);
    await shows(page, "#region-sensors", /^4$/);
  });

  pageTest("sensors never outnumber the readings beside them", async (visit) => {
    const link = await tagged("leaving");
    const page = await visit("about:blank");
    await page.clock.setFixedTime(Date.now());
    await page.goto(link.replace("1h", "10m"));
    await shows(page, "#region-sensors", /^4$/);
    await rewrite(page, /leaving\/aggregate/, (text) =>
      text.replaceAll(/"(count|sensors)":4/g, '"$1":0'),
    );
    await shows(page, "#region-count", /^0$/);
    assert.doesNotMatch(await page.innerText("#region-answer"), /Sensors\s*4/i);
    await shows(page, "#region-sensors", /^0$/);
  });

  pageTest("a region says why it has no sensors", async (visit) => {
    const page = await visit(await tagged("crowded"));
    await rewrite(page, /crowded\/aggregate/, (text) =>
      text.replaceAll('"count":4', '"count":3e6'),
    );
    await shows(page, "#region-answer", "Sensors are not counted: the region has over");
  });

  pageTest("Back brings a dataset's name and tags with its figures", async (visit) => {
    const page = await visit(await tagged("before"));
    await page.selectOption("#dataset", "speed");
    await shows(page, "#region-title", "speed");
    await page.route("**/v1/datasets", () => {});
    await page.goBack();
    await shows(page, "#region-count", /^4$/);
    assert.equal(await page.inputValue("#dataset"), "before");
    assert.ok(await page.isVisible("#tags [name=class]"));
  });

  pageTest("the red bar outlasts a change of tag", async (visit) => {
    const page = await visit((await tagged("outage")).replace(/&circle.*/, ""));
    await shows(page, "#legend-title", "outage");
    await drop(page, road());
    await shows(page, "#ranking", "4 readings");
    await page.route(/outage\/aggregate/, (route) => route.abort());
    await shows(page, "#stale", "does not answer");
    await page.route(/outage\/aggregate/, () => {});
    await page.waitForRequest(/outage\/aggregate/);
    const asked = page.waitForRequest(/truck/);
    await page.selectOption("#tags [name=class]", "truck");
    await asked;
    assert.equal(await page.textContent("#freshness"), "Not fresh");
  });

  pageTest("a node that the leader has not heard from has no figures", async (visit) => {
    const page = await visit(`${url}/#view=cluster`);
    await rewrite(page, /v1\/status/, (text) => {
      const status = JSON.parse(text);
      Object.assign(status.nodes[0], { health: "down", tiles: 0, free_bytes: 0 });
      return JSON.stringify(status);
    });
    await shows(page, "#nodes tr:has(.bad)", "unknown".repeat(5));
  });
}
