// Runs all of the page's tests on one cluster. Those between the first and the last share nothing that they change.
import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { before, describe } from "node:test";
import { testDistricts } from "./districts.js";
import { testFreshness } from "./freshness.js";
import { testHandling } from "./handling.js";
import { testHeat } from "./heat.js";
import { testLabels } from "./labels.js";
import { testOrigins } from "./origins.js";
import { testRegions } from "./regions.js";
import { testSlips } from "./slips.js";
import { testTime } from "./time.js";
import { testTokens } from "./tokens.js";
import { BERLIN, nodes, pageTest, shows, town, url, write } from "./site.js";

before(nodes);

pageTest("it waits for the first readings, finds them, and follows a drawn box", async (visit) => {
  const page = await visit(url);
  await shows(page, "#notice", "No readings yet");
  await write("speed", town(Date.now() - 60_000, 52.5, 13.4) + `stray,${Date.now()},0,0,99\n`);
  await page.waitForURL(/map=1[2-5][.5]*,52\.5\d+,13\.4\d+/);
  await shows(page, "#legend", "Average speed");
  await shows(page, "#freshness", "Live");

  await page.click("#draw-box");
  await page.mouse.move(100, 130);
  await page.mouse.down();
  await page.mouse.move(1270, 715, { steps: 3 });
  await page.mouse.up();
  await shows(page, "#region-count", /^[1-9]/);
  const bbox = new URLSearchParams(new URL(page.url()).hash.slice(1)).get("box");
  const answer = await (await fetch(`${url}/v1/datasets/speed/aggregate?bbox=${bbox}`)).json();
  assert.equal(await page.textContent("#region-count"), `${answer.windows[0].count}`);

  await write("speed", `racer,${Date.now()},52.51,13.416,130.5\n`);
  await shows(page, "#region-max", "130.5");
  await shows(page, "#region-chart", "130.5");
  await shows(await visit(page.url()), "#region-max", "130.5");
});

void describe("side by side", { concurrency: Math.min(availableParallelism(), 6) }, () => {
  testFreshness();
  testTokens();
  testRegions();
  testDistricts();
  testLabels();
  testHeat();
  testTime();
  testHandling();
  testSlips();
  testOrigins();
});

pageTest(
  "it shows a node that is away, and says so when it is cut off itself",
  async (visit, context) => {
    const [, second = 0, third = 0] = (await nodes()).map((node) => node.pid);
    const resume = () => [second, third].forEach((pid) => process.kill(pid, "SIGCONT"));
    context.after(resume);
    const cluster = await visit(`${url}/#view=cluster`);
    await shows(cluster, "#summary", "3 of 3");
    await shows(cluster, "#tiles .good", "node-2");
    process.kill(third, "SIGSTOP");
    await shows(cluster, "#nodes .bad", /down|given up/);
    await shows(cluster, "#tiles .bad", "node-2 missing");

    const map = await visit(url + BERLIN);
    await shows(map, "#region-count", "401");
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
  },
);
