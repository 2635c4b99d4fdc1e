// The page keeps asking, and says when it has no fresh answer.
import assert from "node:assert/strict";
import { eventually } from "./nodes.js";
import { BERLIN, pageTest, shows, town, url, write } from "./site.js";

export function testFreshness() {
  pageTest(
    "a view is not live before its own answer, and its old figures are grey",
    async (visit) => {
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
    },
  );

  pageTest("a slow answer does not put off the next question", async (visit) => {
    const page = await visit("about:blank");
    await page.clock.install();
    const frame = /speed\/pieces/;
    /** @type {import("playwright-core").Route[]} */
    const held = [];
    await page.route(frame, (route) => void held.push(route));
    await page.goto(`${url}/#dataset=speed&map=11,52.5,13.4`);
    await eventually("the frame is asked for", () => held.length > 0);
    await page.clock.pauseAt(Number(await page.evaluate("Date.now()")) + 3500);
    await Promise.all(held.splice(0).map((route) => route.continue()));
    await shows(page, "#legend", "Average speed");
    await page.clock.runFor(2000);
    await eventually("the frame is asked for again", () => held.length > 0);
  });

  for (const [link, cause] of /** @type {const} */ ([
    ["dataset=absent", "absent"],
    ["dataset=speed&range=between&from=2024-02-02T00:00:00Z&to=2024-02-01T00:00:00Z", "from"],
  ])) {
    pageTest(`a refused view stays red, and asks once a second: ${link}`, async (visit) => {
      const page = await visit(`${url}/#${link}`);
      await shows(page, "#stale", cause);
      await page.evaluate(`
      window.turnedLive = false;
      new MutationObserver(() => (turnedLive ||= document.body.className !== "stale"))
        .observe(document.body, { attributes: true })`);
      const start = Date.now();
      for (let asks = 0; asks < 10; asks++) await page.waitForRequest(/\/(grid|pieces)/);
      assert.ok(Date.now() - start > 2000);
      assert.equal(await page.evaluate("turnedLive"), false);
    });
  }

  pageTest("seven tabs with live boxes all stay live", async (visit) => {
    await write("tabs", town(Date.now() - 60_000, 52.5, 13.4));
    const link = `${url}/#dataset=tabs&map=11,52.5,13.4&box=13,52,14,53`;
    const tabs = [await visit(link, { viewport: { width: 320, height: 400 } })];
    while (tabs[0] && tabs.length < 7) {
      const tab = await tabs[0].context().newPage();
      await tab.goto(link);
      tabs.push(tab);
    }
    await Promise.all(tabs.map((tab) => shows(tab, "#region-count", "400")));
    await write("tabs", `racer,${Date.now()},52.51,13.41,130.5\n`);
    await Promise.all(tabs.map((tab) => shows(tab, "#region-max", "130.5")));
    await Promise.all(tabs.map((tab) => shows(tab, "#freshness", "Live")));
  });

  pageTest(
    "a hidden tab asks nothing, and is not live again before it has asked",
    async (visit) => {
      const page = await visit("about:blank");
      await page.clock.install();
      await page.goto(url + BERLIN);
      await shows(page, "#region-count", "401");
      await shows(page, "#freshness", "Live");
      /** @param {boolean} hidden */
      const setHidden = (hidden) =>
        page.evaluate((hidden) => {
          Object.defineProperty(document, "hidden", { value: hidden, configurable: true });
          document.dispatchEvent(new Event("visibilitychange"));
        }, hidden);
      await setHidden(true);
      await eventually("the figures turn grey", async () => {
        await page.clock.runFor(2000);
        return (await page.getAttribute("body", "class")) === "old";
      });
      await page.evaluate(
        "window.asks = 0; const real = fetch; fetch = (...all) => (asks++, real(...all)); 0",
      );
      await page.clock.runFor(30_000);
      assert.equal(await page.evaluate("asks"), 0);
      assert.equal(await page.textContent("#freshness"), "Updating");
      await setHidden(false);
      await shows(page, "#freshness", "Live");
    },
  );
}
