// Ranges of time, and the chart.
import assert from "node:assert/strict";
import { once } from "node:events";
import { request } from "node:http";
import { eventually } from "./nodes.js";
import { BERLIN, HEADER, pageTest, remove, shows, town, url, write } from "./site.js";

/**
 * Runs in the browser, and counts the columns of pixels that have both lines, and those of them
 * where the average's is the higher.
 * @param {HTMLCanvasElement} canvas
 * @returns {[number, number]}
 */
function averageAboveMaximum(canvas) {
  const tops = Array.from({ length: canvas.width }, (_, x) => {
    const column = canvas.getContext("2d")?.getImageData(x, 0, 1, canvas.height).data ?? [];
    /** @type {(red: number, green: number) => number} */
    const top = (red, green) =>
      [...column].findIndex((part, i) => i % 4 === 0 && part === red && column[i + 1] === green);
    return { average: top(0x45, 0xc8), maximum: top(0xff, 0xc8) };
  }).filter(({ average, maximum }) => average >= 0 && maximum >= 0);
  return [tops.length, tops.filter(({ average, maximum }) => average < maximum).length];
}

export function testTime() {
  pageTest("it finds old readings by itself, and takes a range of time", async (visit) => {
    await write("old", town(Date.parse("2020-02-03T04:05:06Z"), -33.9, 151.2));
    const page = await visit(`${url}/#dataset=old&box=151,-34,152,-33`);
    await page.waitForURL(/range=all.*map=[\d.]+,-33\.8\d+,151\.2\d+/);
    await shows(page, "#region-avg", "9.5");
    await shows(page, "#region-note", "Feb 3, 2020, 4:05:0");
    await page.selectOption("#range", "between");
    await page.waitForURL(/from=2020-02-03T04:05:00.*to=2020-02-03T04:06:00/);
    await shows(page, "#region-count", "400");
    await page.fill("#to", "2020-02-03T04:05");
    await shows(page, "#region-count", /^0$/);
    await page.fill("#to", "2020-02-03T04:07");
    await shows(page, "#region-count", "400");
  });

  pageTest("a chart shows lone points, and a legend tells close values apart", async (visit) => {
    const at = Date.parse("2021-06-01T10:00:00Z");
    const rows = [0, 1, 2, 3, 4].map(
      (i) => `buoy,${at + i * 900_000},${54 + i / 100},8,${997.2 + i / 20}\n`,
    );
    await write("pressure", rows.join(""));
    const page = await visit(`${url}/#dataset=pressure&range=all&map=10,54.02,8&box=7,53,9,55`);
    await shows(page, "#legend-low", /^997\.2$/);
    await shows(page, "#legend-high", /^997\.4$/);
    await shows(page, "#region-note", "2021");
    await page.waitForFunction(`{
    const canvas = document.querySelector("#region-chart canvas");
    const area = document.querySelector("#region-chart .u-over");
    const { data, width } = canvas.getContext("2d").getImageData(area.offsetLeft - 3, 0, area.offsetWidth + 6, canvas.height);
    const columns = new Set();
    for (let i = 0; i < data.length; i += 4) if (data[i] > 200 && data[i + 2] < 120) columns.add((i / 4) % width);
    [...columns].filter((x) => !columns.has(x - 1)).length === 5;
  }`);
  });

  pageTest("Find data moves an empty time to the readings", async (visit) => {
    await write("buses", town(Date.parse("2016-05-30T12:00:30Z"), 30.27, -97.74));
    const empty = "range=between&from=2024-01-01T00:00:00Z&to=2024-01-02T00:00:00Z";
    const page = await visit(`${url}/#dataset=buses&${empty}`, { timezoneId: "America/Chicago" });
    await shows(page, "#notice", "No readings here");
    await page.click("#find");
    await page.waitForURL(/from=2016-05-30T12:00:00.*map=\d+,30\.2\d+,-97\.7/);
    assert.equal(await page.inputValue("#from"), "2016-05-30T07:00");
    await shows(page, "#zone", "America/Chicago");
    await page.selectOption("#range", "1h");
    await page.click("#find");
    await page.waitForURL(/range=all.*map=/);
  });

  pageTest(
    "a past time is not called live, and Find data leaves it for live data",
    async (visit) => {
      await write("trams", town(Date.parse("2016-05-30T12:00:30Z"), 30.27, -97.74));
      await write("taxis", town(Date.now() - 60_000, 48.1, 11.5));
      const hour = "range=between&from=2016-05-30T12:00:00Z&to=2016-05-30T13:00:00Z";
      const page = await visit(`${url}/#dataset=trams&${hour}`);
      await shows(page, "#legend", "trams");
      await shows(page, "body.fresh #freshness", "Fixed time");
      await page.selectOption("#dataset", "taxis");
      await page.click("#find");
      await page.waitForURL(/map=[\d.]+,48\.1/);
      assert.match(page.url(), /range=10m&map=/);
      await shows(page, "#freshness", "Live");
    },
  );

  pageTest("a later time can be typed from left to right", async (visit) => {
    await write("typed", `a,${Date.parse("2024-01-01T14:30:00Z")},50,10,1\n`);
    const hour = "range=between&from=2024-01-01T08:00:00Z&to=2024-01-01T09:00:00Z";
    const page = await visit(`${url}/#dataset=typed&${hour}&box=9,49,11,51`, { timezoneId: "UTC" });
    await shows(page, "#region-count", /^0$/);
    await page.fill("#from", "2024-01-01T14:00");
    await page.fill("#to", "2024-01-01T15:00");
    assert.equal(await page.inputValue("#from"), "2024-01-01T14:00");
    await shows(page, "#region-count", /^1$/);
  });

  pageTest("the chart has last week's average and one scale, and names its zone", async (visit) => {
    const rows = [0, 1, 2, 3].map((i) => {
      // The clocks went forward in between, so the same time of day is 167 hours before.
      const [now, before] = ["2024-04-02T06:00:00Z", "2024-03-26T07:00:00Z"].map(
        (at) => Date.parse(at) + 1000 * i,
      );
      return `a,${now},50,10,${10 + 10 * i}\nb,${now},50,10,${i === 0 ? 100 : 60}\nc,${before},50,10,${21 + i}\n`;
    });
    await write("weeks", rows.join(""));
    const day = "range=between&from=2024-04-02T00:00:00Z&to=2024-04-03T00:00:00Z";
    const page = await visit(`${url}/#dataset=weeks&${day}&box=9,49,11,51`, {
      timezoneId: "Europe/Berlin",
    });
    await shows(page, "#region-chart", /at8:00:0\d AM GMT\+2average50maximum60last week24/);
    await shows(page, "#region-note", "AM GMT+2");
    const [columns, above] = await page
      .locator("#region-chart canvas")
      .evaluate(averageAboveMaximum);
    assert.ok(columns > 100);
    assert.equal(above, 0);

    const now = Date.now() - 60_000;
    await write("weeks", `a,${now},50,10,30\nb,${now - 7 * 86_400_000},50,10,55\n`);
    const live = await visit(`${url}/#dataset=weeks&map=9,50,10&box=9,49,11,51`);
    await shows(live, "#region-chart", /UTCaverage30maximum30last week55/);
    await shows(live, "#region-note", "UTC time");
  });

  pageTest("a live chart follows late rows, and a dataset that starts again", async (visit) => {
    const now = Date.now();
    const [old, week] = [now - 900_000, 7 * 86_400_000];
    await write("revised", `a,${old},50,10,100\nb,${old - week},50,10,90\n`);
    const page = await visit(`${url}/#dataset=revised&range=10m&map=9,50,10&box=9,49,11,51`);
    await shows(page, "#region-count", "0");
    /** The reading is outside the newest window, and inside those at the chart's left. */
    const pastShows = (/** @type {RegExp} */ text) =>
      eventually(`the chart shows ${text}`, async () => {
        const position = { x: 10 + 5 * Math.random(), y: 20 };
        await page.hover("#region-chart .u-over", { position });
        return text.test((await page.textContent("#region-chart")) ?? "");
      });
    await pastShows(/average100maximum100last week90/);
    await write("revised", `late,${old},50,10,20\n`);
    await pastShows(/average60maximum100last week90/);
    await remove("revised");
    // A plain write starts it again. One of fetch's kept connections would get a 503 first.
    const again = request(`${url}/v1/datasets/revised/readings`, {
      method: "POST",
      headers: { "Content-Type": "text/csv" },
      agent: false,
    }).end(`${HEADER}a,${old},50,10,20\n`);
    const [reply] = await once(again, "response");
    assert.equal(reply.resume().statusCode, 200);
    await pastShows(/average20maximum20last week(?!90)/);
  });

  pageTest("last week has the same time of day on both sides of a clock change", async (visit) => {
    const [before, after] = ["2024-03-30T12:00:00+01:00", "2024-03-31T12:00:00+02:00"];
    await write(
      "change",
      "a,2024-03-23T12:00:00+01:00,50,10,1\na,2024-03-24T12:00:00+01:00,50,10,2\n",
    );
    const page = await visit(`${url}/#dataset=change`, { timezoneId: "Europe/Berlin" });
    const [from = 0, to = 0] = [before, after].map(Date.parse);
    const points = await page.evaluate(
      async ({ path, span, hour }) => {
        /** @type {typeof import("../main/series.js")} */
        const { lastWeek } = await import(path);
        return lastWeek({ query: {} }, span, hour, hour, new AbortController().signal);
      },
      { path: "/page/series.js", span: { from, to: to + 3_600_000 }, hour: 3_600_000 },
    );
    assert.deepEqual(
      points.filter(([, average]) => average !== null),
      [from, to].map((start, i) => [start / 1000 + 3600, i + 1]),
    );
  });

  pageTest("the figures are live while last week cannot be had", async (visit) => {
    const page = await visit("about:blank");
    const isOld = (/** @type {URL} */ link) =>
      Date.parse(link.searchParams.get("from") ?? "") < Date.now() - 86_400_000;
    await page.route(isOld, (route) => route.abort());
    await page.goto(url + BERLIN);
    await shows(page, "#region-week", "No last week: the node does not answer");
    await shows(page, "#region-count", "401");
    await shows(page, "#freshness", "Live");
  });
}
