// A node that needs tokens.
import assert from "node:assert/strict";
import { appendFileSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { request } from "playwright-core";
import { eventually, folder, freePorts, run, start } from "./nodes.js";
import { HEADER, asked, elsewhereUrl, pageTest, pixel, shows } from "./site.js";

const NARROW = "berlin-0123456789abcdef0123456789abcdef";
const security = join(folder, "security");

async function startSolo() {
  const port = await freePorts(2);
  await run("init", "--dir", security, "solo=127.0.0.1");
  appendFileSync(
    join(security, "nodes", "solo", "tokens"),
    `read ${NARROW} name=berlin datasets=speed area=13.2,52.4,13.7,52.65 rate=200/s\n`,
  );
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
  const address = `https://127.0.0.1:${port}`;
  await run(
    ...["bootstrap", "--url", address, "--ca-file", join(security, "ca.pem")],
    ...["--token-file", join(security, "admin.token")],
  );
  const client = await request.newContext({ ignoreHTTPSErrors: true });
  await eventually("the node serves", () =>
    client.get(`${address}/readyz`).then(
      (reply) => reply.ok(),
      () => false,
    ),
  );
  return { address, client };
}

export function testTokens() {
  const solo = startSolo();

  pageTest("it asks for a token where one is needed, and loads the base map", async (visit) => {
    const { address } = await solo;
    const page = await visit("about:blank", { ignoreHTTPSErrors: true });
    await page.goto(address);
    await page.fill("#token", "not-the-right-one");
    await page.keyboard.press("Enter");
    await shows(page, "#token-cause", "does not know");
    const token = readFileSync(join(security, "read.token"), "utf8").trim();
    await page.fill("#token", token);
    await page.keyboard.press("Enter");
    await shows(page, "#freshness", "Live");
    await eventually("a tile is loaded", () =>
      asked.some((path) => /^\/2\/\d\/\d\.png$/.test(path)),
    );
    assert.ok(!page.url().includes(token));
  });

  pageTest("a narrowed token opens on its area, and a refusal is explained", async (visit) => {
    const { address, client } = await solo;
    const now = Date.now() - 1000;
    const admin = readFileSync(join(security, "admin.token"), "utf8").trim();
    // One is in the middle, one on the area's very corner, and one just outside.
    const data = `${HEADER}a,${now},52.54,13.45,30\nb,${now},52.65,13.7,50\nc,${now},52.5,13.7000001,99\n`;
    for (const dataset of ["speed", "secret"]) {
      const headers = { Authorization: `Bearer ${admin}`, "Content-Type": "text/csv" };
      assert.ok(
        (await client.post(`${address}/v1/datasets/${dataset}/readings`, { data, headers })).ok(),
      );
    }
    const page = await visit(address, { ignoreHTTPSErrors: true });
    /** @type {Set<string>} */
    const replies = new Set();
    page.on("response", (reply) =>
      replies.add(`${new URL(reply.url()).pathname.split("/").at(-1)} ${reply.status()}`),
    );
    await page.fill("#token", NARROW);
    await page.keyboard.press("Enter");
    await page.waitForURL(/map=10,52\.5\d+,13\.45/);
    await shows(page, "#legend .following", /≤ 30.*≥ 50/s);
    await page.click("#box-view");
    await shows(page, "#region-count", /^2$/);
    await page.goto(`${address}/#dataset=speed&map=12,52.595,13.56`);
    await eventually("pieces are asked for", () => replies.has("pieces 200"));
    await page.mouse.click(...(await pixel(page, 52.65, 13.7)));
    await shows(page, ".leaflet-tooltip", "average 50 · maximum 50 · count 1");
    await page.mouse.click(...(await pixel(page, 52.54, 13.45)));
    await shows(page, ".leaflet-tooltip", "average 30 · maximum 30 · count 1");
    assert.deepEqual(
      [...replies].filter((reply) => reply.endsWith("403")),
      [],
    );
    assert.equal(await page.textContent("#dataset"), "speed");
    assert.ok(await page.isHidden("#tab-cluster"));

    await page.goto(`${address}/#dataset=speed&map=10,52.5,13.5&circle=13.7,52.5,900`);
    await shows(page, "#region-refusal", /Refused: .*area/);
    await shows(page, "#freshness", "Live");
    await page.goto(`${address}/#dataset=speed&map=10,48,11`);
    await shows(page, "#notice", "outside the token's area");
    await page.goto(`${address}/#dataset=secret&map=10,52.5,13.5`);
    await shows(page, "#stale", "dataset");
    assert.ok(await page.isHidden("#token-dialog"));
    await page.click("#token-change");
    await page.fill("#token", admin);
    await page.keyboard.press("Enter");
    await shows(page, "#legend-high", /^99$/);
  });
}
