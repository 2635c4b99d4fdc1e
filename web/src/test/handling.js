// Back, phones and screen readers.
import assert from "node:assert/strict";
import { drop } from "./districts.js";
import { BERLIN, elsewhereUrl, pageTest, pixel, shows, url, write, writeTagged } from "./site.js";

export function testHandling() {
  pageTest("it fits a phone", async (visit) => {
    const page = await visit(url + BERLIN, { viewport: { width: 360, height: 700 } });
    await shows(page, "#region-count", "401");
    for (const view of ["cluster", "map"]) {
      await page.click(`#tab-${view}`);
      assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 360);
    }
  });

  pageTest("on a phone no filter is cut off", async (visit) => {
    await writeTagged("motorway_speeds", [`a,12,0,truck,${Date.now() - 1000},50,10\n`]);
    const page = await visit(`${url}/#dataset=motorway_speeds&values=3,130&where=class:truck`, {
      viewport: { width: 390, height: 800 },
    });
    const name = "Bundesautobahn 7 between Kassel and Göttingen";
    const geometry = { type: "Point", coordinates: [10, 50] };
    const properties = { name, where: "heading:315..45" };
    await drop(page, JSON.stringify({ type: "Feature", properties, geometry }));
    await shows(page, "#ranking", "1 reading");
    await page.mouse.move(...(await pixel(page, 50, 10)));
    await shows(page, ".leaflet-tooltip", name);
    for (const part of ["#controls-open", "#legend-title", "#ranking .name", ".leaflet-tooltip"]) {
      const cut = await page.locator(part).evaluate((whole) =>
        [whole, ...whole.querySelectorAll("*")].some((piece) => {
          const { left, right } = piece.getBoundingClientRect();
          return left < 0 || right > innerWidth || piece.scrollWidth > piece.clientWidth;
        }),
      );
      assert.ok(!cut, part);
    }
  });

  pageTest("a cell's minimum can be read", async (visit) => {
    await write(
      "lows",
      [7, 42].map((low) => `car${low},${Date.now() - 1000},50,10,${low}\n`).join(""),
    );
    const page = await visit(`${url}/#dataset=lows&map=12,50,10&colour=min`);
    await shows(page, "#legend-low", "7");
    await page.mouse.move(...(await pixel(page, 50, 10)));
    await shows(page, ".leaflet-tooltip", "minimum 7");
  });

  pageTest("Back undoes each step, and none that the page took by itself", async (visit) => {
    const page = await visit(elsewhereUrl);
    await page.goto(`${url}/#dataset=speed`);
    await page.waitForURL(/map=/);
    const links = [page.url()];
    for (const step of [
      () => page.click("#box-view"),
      () => page.click(".leaflet-control-zoom-out"),
      () => page.selectOption("#colour", "max"),
      () => page.click("#tab-cluster"),
    ]) {
      await step();
      await page.waitForURL((link) => link.href !== links.at(-1));
      links.push(page.url());
    }
    const scale = await page.textContent(".leaflet-control-scale-line");
    for (const link of links.toReversed().slice(1)) {
      await page.goBack();
      await page.waitForURL((at) => at.href === link);
    }
    await shows(page, "#legend", "Average speed");
    assert.ok(await page.isHidden("#region"));
    assert.notEqual(await page.textContent(".leaflet-control-scale-line"), scale);
    await page.goForward();
    await shows(page, "#region-count", "401");
    await page.evaluate("history.go(-2)");
    await page.waitForURL(`${elsewhereUrl}/`);
  });

  pageTest(
    "on a phone, a tap shows a cell or sets a corner, and the panel leaves the map",
    async (visit) => {
      await write("taps", `a,${Date.now() - 1000},50,10,42\n`);
      const phone = { viewport: { width: 360, height: 640 }, hasTouch: true, isMobile: true };
      const page = await visit(`${url}/#dataset=taps&map=12,50,10`, phone);
      await shows(page, "#legend-low", "42");
      const [x, y] = await pixel(page, 50, 10);
      await page.touchscreen.tap(x + 8, y);
      await shows(page, ".leaflet-tooltip", "average 42");

      await page.tap("#draw-polygon");
      await page.touchscreen.tap(x - 80, y + 50);
      await page.touchscreen.tap(x + 80, y + 50);
      await page.touchscreen.tap(x, y - 80);
      await page.tap("#draw-done");
      await shows(page, "#region-avg", "42");
      for (const size of [phone.viewport, { width: 640, height: 320 }]) {
        await page.setViewportSize(size);
        const [map, panel] = [
          await page.locator("#map").boundingBox(),
          await page.locator("#region").boundingBox(),
        ];
        assert.ok(map && panel);
        assert.ok(map.width * map.height > 0.45 * size.width * size.height);
        assert.ok(panel.x >= map.x + map.width - 1 || panel.y >= map.y + map.height - 1);
      }
      await page.tap("#controls-open");
      await page.tap("#filter");
      await shows(page, "#controls-open", "taps · 10m · filtered");
    },
  );

  pageTest("a screen reader hears nothing while figures and cuts go on", async (visit) => {
    await write("quiet", `a,${Date.now() - 1000},50,10,1\n`);
    const page = await visit(`${url}/#dataset=quiet&map=12,50,10&box=9,49,11,51`);
    await shows(page, "#region-count", /^1$/);
    await shows(page, "#freshness", "Live");
    await page.evaluate(`
    window.spoken = [];
    for (const region of document.querySelectorAll("output, [role=alert], [role=status], [aria-live]"))
      new MutationObserver(() => spoken.push(region.textContent))
        .observe(region, { childList: true, characterData: true, subtree: true })`);
    await write("quiet", `b,${Date.now()},50,10,3\n`);
    await shows(page, "#region-count", /^2$/);
    await shows(page, "#legend-low", /^2$/);
    assert.deepEqual(await page.evaluate("spoken"), []);
  });
}
