import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { eventually, folder, freePorts, openBrowser, run, start, stopAll } from "./nodes.js";

/** @typedef {import("playwright-core").Page} Page */

const HEADER = "sensor,time,lat,lon,value\n";
const BERLIN = "#dataset=speed&map=11,52.5,13.4&box=13.3,52.4,13.5,52.6";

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
const asked = [];
/** @type {string[]} */
const faults = [];
/** @type {{url: string, pid: number}[]} */
let nodes = [];
let url = "";
let elsewhereUrl = "";
let allowedUrl = "";

before(async () => {
  const port = await freePorts(15);
  elsewhere.listen(port + 13, "127.0.0.1");
  elsewhereUrl = `http://127.0.0.1:${port + 13}`;
  allowed.listen(port + 14, "127.0.0.1");
  allowedUrl = `http://127.0.0.1:${port + 14}`;
  const allow = `--allow-origin=${allowedUrl}`;
  start("local", "--dir", folder, "--port", `${port}`, "--memory", "512m", allow);
  const list = join(folder, "nodes.json");
  await eventually("the cluster serves", () => existsSync(list));
  nodes = JSON.parse(readFileSync(list, "utf8"));
  url = `http://127.0.0.1:${port}`;
});

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(faults.splice(0), []);
});

after(async () => {
  elsewhere.close();
  allowed.close();
  await browser.close();
  await stopAll();
});

/**
 * Opens a page, and notes its errors and any request that would leave this machine.
 * @param {string} address
 * @param {import("playwright-core").BrowserContextOptions} options
 */
async function visit(address, options = {}) {
  const page = await browser.newPage({ locale: "en-US", timezoneId: "UTC", ...options });
  page.on("pageerror", (error) => faults.push(error.message));
  page.on(
    "console",
    (line) => line.text().includes("Content Security Policy") && faults.push(line.text()),
  );
  page.on(
    "request",
    (sent) => /^(data:|https?:\/\/127\.0\.0\.1:)/.test(sent.url()) || faults.push(sent.url()),
  );
  await page.goto(address);
  return page;
}

/** @type {(page: Page, selector: string, text: string | RegExp) => Promise<void>} */
const shows = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

/** @type {(dataset: string, rows: string) => Promise<void>} */
async function write(dataset, rows) {
  const reply = await fetch(`${url}/v1/datasets/${dataset}/readings`, {
    method: "POST",
    headers: { "Content-Type": "text/csv" },
    body: HEADER + rows,
  });
  assert.equal(reply.status, 200, await reply.text());
}

/**
 * 400 readings around a point, with the values 0 to 19.
 * @type {(time: number, lat: number, lon: number) => string}
 */
const town = (time, lat, lon) =>
  Array.from(
    { length: 400 },
    (_, i) =>
      `car-${i},${time + i},${lat + (i % 20) / 1000},${lon + Math.floor(i / 20) / 600},${i % 20}\n`,
  ).join("");

test("it waits for the first readings, finds them, and follows a drawn box", async () => {
  const page = await visit(url);
  await shows(page, "#notice", "No readings yet");
  await write("speed", town(Date.now() - 60_000, 52.5, 13.4) + `stray,${Date.now()},0,0,99\n`);
  await page.waitForURL(/map=1[2-5][.5]*,52\.5\d+,13\.4\d+/);
  await shows(page, "#legend", "Average speed");
  await shows(page, "#freshness", "Live");

  await page.click("#draw");
  await page.mouse.move(100, 130);
  await page.mouse.down();
  await page.mouse.move(1270, 715, { steps: 3 });
  await page.mouse.up();
  await shows(page, "#box-count", /^[1-9]/);
  const bbox = new URLSearchParams(new URL(page.url()).hash.slice(1)).get("box");
  const answer = await (await fetch(`${url}/v1/datasets/speed/aggregate?bbox=${bbox}`)).json();
  assert.equal(await page.textContent("#box-count"), `${answer.windows[0].count}`);

  await write("speed", `racer,${Date.now()},52.51,13.416,130.5\n`);
  await shows(page, "#box-max", "130.5");
  await shows(page, "#box-chart", "130.5");
  await shows(await visit(page.url()), "#box-max", "130.5");
});

test("it finds old readings by itself, and takes a range of time", async () => {
  await write("old", town(Date.parse("2020-02-03T04:05:06Z"), -33.9, 151.2));
  const page = await visit(`${url}/#dataset=old&box=151,-34,152,-33`);
  await page.waitForURL(/range=all.*map=[\d.]+,-33\.8\d+,151\.2\d+/);
  await shows(page, "#box-avg", "9.5");
  await shows(page, "#box-note", "Feb 3, 2020, 4:05:0");
  await page.selectOption("#range", "between");
  await shows(page, "#box-count", /^0$/);
  await page.fill("#from", "2020-02-03T04:05");
  await shows(page, "#box-count", "400");
});

test("it fits a phone", async () => {
  const page = await visit(url + BERLIN, { viewport: { width: 360, height: 700 } });
  await shows(page, "#box-count", "401");
  for (const view of ["cluster", "map"]) {
    await page.click(`#tab-${view}`);
    assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 360);
  }
});

test("a view is not live before its own answer, and its old figures are grey", async () => {
  const page = await visit("about:blank");
  await page.clock.install();
  await page.goto(`${url}/#view=cluster`);
  await shows(page, "#freshness", "Live");
  await page.click("#tab-map");
  await shows(page, "#legend", "Average speed");
  await page.route("**/v1/status", () => {});
  await page.clock.fastForward(60_000);
  await shows(page, "#freshness", "Live");
  const seen = await page.evaluate(`
    document.getElementById("tab-cluster").click();
    [document.getElementById("freshness").textContent, getComputedStyle(document.getElementById("summary")).filter]`);
  assert.deepEqual(seen, ["Updating", "grayscale(1)"]);
});

test("a slow answer does not put off the next question", async () => {
  const page = await visit("about:blank");
  await page.clock.install();
  const grid = /speed\/grid/;
  /** @type {import("playwright-core").Route[]} */
  const held = [];
  await page.route(grid, (route) => void held.push(route));
  await page.goto(`${url}/#dataset=speed&map=11,52.5,13.4`);
  await eventually("the grid is asked for", () => held.length > 0);
  await page.clock.pauseAt(Number(await page.evaluate("Date.now()")) + 3500);
  await Promise.all(held.splice(0).map((route) => route.continue()));
  await shows(page, "#legend", "Average speed");
  await page.clock.runFor(2000);
  await eventually("the grid is asked for again", () => held.length > 0);
});

test("a chart shows lone points, and a legend tells close values apart", async () => {
  const at = Date.parse("2021-06-01T10:00:00Z");
  const rows = [0, 1, 2, 3, 4].map(
    (i) => `buoy,${at + i * 900_000},${54 + i / 100},8,${997.2 + i / 20}\n`,
  );
  await write("pressure", rows.join(""));
  const page = await visit(`${url}/#dataset=pressure&range=all&map=10,54.02,8&box=7,53,9,55`);
  await shows(page, "#legend-low", /^997\.2$/);
  await shows(page, "#legend-high", /^997\.4$/);
  await shows(page, "#box-note", "2021");
  await page.waitForFunction(`{
    const canvas = document.querySelector("#box-chart canvas");
    const area = document.querySelector("#box-chart .u-over");
    const { data, width } = canvas.getContext("2d").getImageData(area.offsetLeft - 3, 0, area.offsetWidth + 6, canvas.height);
    const columns = new Set();
    for (let i = 0; i < data.length; i += 4) if (data[i] > 200 && data[i + 2] < 120) columns.add((i / 4) % width);
    [...columns].filter((x) => !columns.has(x - 1)).length === 5;
  }`);
});

for (const [link, cause] of /** @type {const} */ ([
  ["dataset=absent", "absent"],
  ["dataset=speed&range=between&from=2024-02-02T00:00:00Z&to=2024-02-01T00:00:00Z", "from"],
])) {
  test(`a refused view stays red, and asks once a second: ${link}`, async () => {
    const page = await visit(`${url}/#${link}`);
    await shows(page, "#stale", cause);
    await page.evaluate(`
      window.turnedLive = false;
      new MutationObserver(() => (turnedLive ||= document.body.className !== "stale"))
        .observe(document.body, { attributes: true })`);
    const start = Date.now();
    for (let asks = 0; asks < 10; asks++) await page.waitForRequest(/\/grid/);
    assert.ok(Date.now() - start > 2000);
    assert.equal(await page.evaluate("turnedLive"), false);
  });
}

test("text in a link stays text", async () => {
  const page = await visit(`${url}/#box=1,2,3,4&dataset=${encodeURIComponent("<b id=x>bold")}`);
  await shows(page, "#stale", "name must match");
  await shows(page, "#box-title", "<b id=x>bold");
  assert.equal(await page.locator("#x").count(), 0);
});

test("a page of another origin can neither read nor write", async () => {
  const page = await visit(elsewhereUrl);
  const outcomes = await page.evaluate(
    async ({ url, body }) => {
      const readings = `${url}/v1/datasets/foreign/readings`;
      const tries = await Promise.allSettled([
        fetch(`${url}/v1/datasets`),
        fetch(readings, { method: "POST", body, headers: { "Content-Type": "text/csv" } }),
      ]);
      return tries.map((outcome) => outcome.status);
    },
    { url, body: HEADER + town(Date.now(), 1, 1) },
  );
  assert.deepEqual(outcomes, ["rejected", "rejected"]);
  // A request that needs no preflight is sent, so the node itself must refuse it.
  const refused = page.waitForResponse(/drain/);
  await page.evaluate(
    (url) =>
      fetch(`${url}/v1/nodes/node-1/drain`, { method: "POST", mode: "no-cors" }).then(() => {}),
    url,
  );
  assert.equal((await refused).status(), 403);
  assert.equal((await fetch(`${url}/v1/datasets/foreign/aggregate`)).status, 404);
});

test("a page of an allowed origin writes, reads and watches", async () => {
  const page = await visit(allowedUrl);
  const seen = await page.evaluate(
    async ({ url, body }) => {
      const dataset = `${url}/v1/datasets/allowed`;
      const absent = await (await fetch(`${dataset}/aggregate`)).json();
      const headers = { "Content-Type": "text/csv", Authorization: "Bearer unused" };
      const written = await fetch(`${dataset}/readings`, { method: "POST", body, headers });
      const csv = await fetch(`${dataset}/aggregate?format=csv`, {
        headers: { "Gridfold-Cluster": written.headers.get("Gridfold-Cluster") ?? "hidden" },
      });
      const events = new globalThis.EventSource(`${dataset}/watch?window=1h&step=1s`);
      const event = await new Promise((resolve) => (events.onmessage = events.onerror = resolve));
      events.close();
      const series = await fetch(`${dataset}/aggregate?from=now-1h&step=1s`);
      const windows = (await series.json()).windows.length;
      await fetch(dataset, { method: "DELETE" });
      return [
        absent.error.code,
        Number(csv.headers.get("Gridfold-Cut")) >= (await written.json()).cut,
        JSON.parse(event.data).windows[0].count,
        `${windows} ${series.headers.get("Content-Encoding")}`,
      ];
    },
    { url, body: `${HEADER}a,${Date.now() - 1000},1,2,3\n` },
  );
  assert.deepEqual(seen, ["not_found", true, 1, "3600 gzip"]);
});

test("it asks for a token where one is needed, and loads the base map", async () => {
  const port = await freePorts(2);
  const security = join(folder, "security");
  run("init", "--dir", security, "solo=127.0.0.1");
  start(
    ...["node", "--name", "solo", "--dir", join(folder, "solo"), "--memory", "512m"],
    ...[
      "--port",
      `${port}`,
      "--peer-port",
      `${port + 1}`,
      "--founders",
      `solo=127.0.0.1:${port + 1}`,
    ],
    ...[
      "--security",
      join(security, "nodes", "solo"),
      "--base-map",
      `${elsewhereUrl}/{z}/{x}/{y}.png`,
    ],
  );
  const page = await visit("about:blank", { ignoreHTTPSErrors: true });
  const address = `https://127.0.0.1:${port}`;
  run(
    ...["bootstrap", "--url", address, "--ca-file", join(security, "ca.pem")],
    ...["--token-file", join(security, "admin.token")],
  );
  await eventually("the node serves", () =>
    page.request.get(`${address}/readyz`).then(
      (reply) => reply.ok(),
      () => false,
    ),
  );
  await page.goto(address);
  await page.fill("#token", "not-the-right-one");
  await page.keyboard.press("Enter");
  await shows(page, "#token-cause", "does not know");
  const token = readFileSync(join(security, "read.token"), "utf8").trim();
  await page.fill("#token", token);
  await page.keyboard.press("Enter");
  await shows(page, "#freshness", "Live");
  await eventually("a tile is loaded", () => asked.some((path) => /^\/2\/\d\/\d\.png$/.test(path)));
  assert.ok(!page.url().includes(token));
});

test("it shows a node that is away, and says so when it is cut off itself", async (context) => {
  const [, second = 0, third = 0] = nodes.map((node) => node.pid);
  const resume = () => [second, third].forEach((pid) => process.kill(pid, "SIGCONT"));
  context.after(resume);
  const cluster = await visit(`${url}/#view=cluster`);
  await shows(cluster, "#summary", "3 of 3");
  await shows(cluster, "#tiles .good", "node-2");
  process.kill(third, "SIGSTOP");
  await shows(cluster, "#nodes .bad", /down|given up/);
  await shows(cluster, "#tiles .bad", "node-2 missing");

  const map = await visit(url + BERLIN);
  await shows(map, "#box-count", "401");
  process.kill(second, "SIGSTOP");
  await shows(map, "#stale", "Not fresh since");
  await shows(cluster, "#stale", "Not fresh");
  await shows(cluster, "#summary", "Nodes upunknown");
  assert.doesNotMatch(await cluster.innerText("#nodes"), /catching up|leader|0 B/);
  assert.equal(await cluster.locator("#tiles .bad").count(), 0);
  for (const view of ["cluster", "map"]) {
    await map.click(`#tab-${view}`);
    assert.equal(await map.textContent("#freshness"), "Not fresh");
  }
  resume();
  await shows(map, "#freshness", "Live");
});
