// One cluster and one browser for all of the page's tests, and the steps that they share.
import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, test } from "node:test";
import { eventually, folder, freePorts, openBrowser, start, stopAll } from "./nodes.js";

/**
 * @typedef {import("playwright-core").Page} Page
 * @typedef {(address: string, options?: import("playwright-core").BrowserContextOptions) => Promise<Page>} Visit
 */

export const HEADER = "sensor,time,lat,lon,value\n";
const ADMIN_CUT = "Gridfold-Admin-Cut";

const browser = await openBrowser();

/** Another origin on this machine: it stands for a base map's server and for a foreign site. */
const elsewhere = createServer((request, response) => {
  asked.push(request.url ?? "");
  response.setHeader("Content-Type", "text/html").end("<p>elsewhere</p>");
});
/** A third origin, which the cluster is told to allow. */
const allowed = createServer((_, response) => {
  response.setHeader("Content-Type", "text/html").end("<p>allowed</p>");
});
/** @type {string[]} */
export const asked = [];

const port = await freePorts(15);
export const url = `http://127.0.0.1:${port}`;
export const elsewhereUrl = `http://127.0.0.1:${port + 13}`;
export const allowedUrl = `http://127.0.0.1:${port + 14}`;
elsewhere.listen(port + 13, "127.0.0.1");
allowed.listen(port + 14, "127.0.0.1");
start(
  "local",
  "--dir",
  folder,
  "--port",
  `${port}`,
  "--memory",
  "512m",
  `--allow-origin=${allowedUrl}`,
);
const list = join(folder, "nodes.json");

/** @returns {Promise<{url: string, pid: number}[]>} */
export async function nodes() {
  await eventually("the cluster serves", () => existsSync(list));
  return JSON.parse(readFileSync(list, "utf8"));
}

after(async () => {
  elsewhere.close();
  allowed.close();
  await browser.close();
  await stopAll();
});

/**
 * A test that opens pages, and fails at their errors and at any request that would leave this machine.
 * @param {string} name
 * @param {(visit: Visit, context: import("node:test").TestContext) => Promise<void>} steps
 */
export function pageTest(name, steps) {
  void test(name, async (context) => {
    /** @type {string[]} */
    const faults = [];
    await steps(async (address, options = {}) => {
      const tabs = await browser.newContext({ locale: "en-US", timezoneId: "UTC", ...options });
      context.after(() => tabs.close());
      tabs.on("weberror", (error) => faults.push(error.error().message));
      tabs.on(
        "console",
        (line) => line.text().includes("Content Security Policy") && faults.push(line.text()),
      );
      tabs.on(
        "request",
        (sent) => /^(data:|https?:\/\/127\.0\.0\.1:)/.test(sent.url()) || faults.push(sent.url()),
      );
      const page = await tabs.newPage();
      await page.goto(address);
      return page;
    }, context);
    assert.deepEqual(faults, []);
  });
}

/** @type {(page: Page, selector: string, text: string | RegExp) => Promise<void>} */
export const shows = (page, selector, text) =>
  page.locator(selector, { hasText: text }).first().waitFor();

/**
 * Deletes a dataset, and asks again while the node wants a newer admin cut. Any dataset that
 * another test creates outdates the last.
 * @param {string} dataset
 */
export function remove(dataset) {
  /** @type {Record<string, string>} */
  const headers = {};
  return eventually(`${dataset} is deleted`, async () => {
    const reply = await fetch(`${url}/v1/datasets/${dataset}`, { method: "DELETE", headers });
    assert.ok([200, 409, 428].includes(reply.status), await reply.text());
    headers[ADMIN_CUT] = reply.headers.get(ADMIN_CUT) ?? "";
    return reply.ok;
  });
}

/** @type {(dataset: string, rows: string, header?: string) => Promise<void>} */
export async function write(dataset, rows, header = HEADER) {
  const reply = await fetch(`${url}/v1/datasets/${dataset}/readings`, {
    method: "POST",
    headers: { "Content-Type": "text/csv" },
    body: header + rows,
  });
  assert.equal(reply.status, 200, await reply.text());
}

/**
 * Declares a heading and a class, and writes rows that have them after their sensor and value.
 * @type {(dataset: string, rows: string[]) => Promise<void>}
 */
export async function writeTagged(dataset, rows) {
  const reply = await fetch(`${url}/v1/datasets/${dataset}/tags`, {
    method: "PUT",
    body: '{"heading": "angle", "class": ["car", "truck"]}',
  });
  assert.equal(reply.status, 200, await reply.text());
  await write(dataset, rows.join(""), "sensor,value,heading,class,time,lat,lon\n");
}

/**
 * 400 readings around a point, with the values 0 to 19.
 * @type {(time: number, lat: number, lon: number) => string}
 */
export const town = (time, lat, lon) =>
  Array.from(
    { length: 400 },
    (_, i) =>
      `car-${i},${time + i},${lat + (i % 20) / 1000},${lon + Math.floor(i / 20) / 600},${i % 20}\n`,
  ).join("");

/** @type {(page: Page, key: string) => string} A part of the view in the page's address. */
export const linked = (page, key) =>
  new URLSearchParams(new URL(page.url()).hash.slice(1)).get(key) ?? "";

/**
 * Where a position is on the screen, by the view in the page's address.
 * @type {(page: Page, lat: number, lon: number) => Promise<[x: number, y: number]>}
 */
export async function pixel(page, lat, lon) {
  const [zoom = 0, middleLat = 0, middleLon = 0] = linked(page, "map").split(",").map(Number);
  const frame = await page.locator("#map").boundingBox();
  assert.ok(frame);
  const world = 256 * 2 ** zoom;
  /** @param {number} degrees */
  const up = (degrees) => Math.asinh(Math.tan((degrees * Math.PI) / 180)) / (2 * Math.PI);
  return [
    frame.x + frame.width / 2 + (world * (lon - middleLon)) / 360,
    frame.y + frame.height / 2 - world * (up(lat) - up(middleLat)),
  ];
}

/** @type {(page: Page, from: [number, number], to: [number, number]) => Promise<void>} */
export async function drag(page, from, to) {
  await page.mouse.move(...from);
  await page.mouse.down();
  await page.mouse.move(...to, { steps: 3 });
  await page.mouse.up();
}

/**
 * The colours of the heat map's cells, each as red, green and blue.
 * @type {(page: Page) => Promise<string[]>}
 */
export const heatColours = (page) =>
  page.evaluate(() => {
    const colours = new Set();
    for (const image of document.querySelectorAll("img.heat")) {
      const pen = new OffscreenCanvas(64, 2000).getContext("2d");
      pen?.drawImage(/** @type {HTMLImageElement} */ (image), 0, 0);
      const data = pen?.getImageData(0, 0, 64, 2000).data ?? [];
      for (let i = 0; i < data.length; i += 4) {
        if (data[i + 3]) colours.add(data.slice(i, i + 3).join());
      }
    }
    return [...colours];
  });

/** @type {(page: Page) => Promise<string | undefined>} */
export const focused = (page) => page.evaluate(() => document.activeElement?.id);

/** A box around the town that the first test writes. */
export const BERLIN = "#dataset=speed&map=11,52.5,13.4&box=13.3,52.4,13.5,52.6";
