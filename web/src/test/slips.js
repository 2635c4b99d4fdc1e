// What one step leaves behind for the next.
import assert from "node:assert/strict";
import { drop } from "./districts.js";
import { linked, pageTest, pixel, shows, url, writeTagged } from "./site.js";

export function testSlips() {
  pageTest("a box with no readings charts its own ten minutes", async (visit) => {
    const page = await visit("about:blank");
    // The axis is only drawn, so its labels are caught on their way to the canvas.
    await page.addInitScript(`
      window.labels = [];
      const { fillText } = CanvasRenderingContext2D.prototype;
      CanvasRenderingContext2D.prototype.fillText = function (text, ...rest) {
        labels.push(text);
        fillText.call(this, text, ...rest);
      };`);
    await page.goto(`${url}/#dataset=speed&map=11,10,10&box=9,9,11,11`);
    await shows(page, "#region-note", "A point covers");
    await page.waitForFunction("labels.length > 1");
    const labels = /** @type {string[]} */ (await page.evaluate("labels"));
    assert.deepEqual(
      labels.filter((text) => /\d{4}/.test(text)),
      [],
    );
  });

  pageTest("Enter takes the corner that the keyboard has sketched", async (visit) => {
    const page = await visit(`${url}/#dataset=speed&map=13,50,10`);
    await page.press("#draw-polygon", "Enter");
    for (const arrow of ["ArrowUp", "ArrowRight", "ArrowDown"]) {
      const before = linked(page, "map");
      await page.keyboard.press("Space");
      await page.keyboard.press(arrow);
      await page.waitForURL(() => linked(page, "map") !== before);
    }
    await page.keyboard.press("Enter");
    assert.equal(linked(page, "polygon").split(",").length, 8);
  });

  pageTest("a filter ends with its box, and a ranking's order outlives a reload", async (visit) => {
    await writeTagged("left_over", [`a,12,0,car,${Date.now() - 1000},50,10\n`]);
    const page = await visit(`${url}/#dataset=left_over&box=9,49,11,51&where=class:truck`);
    await shows(page, "#region-count", /^0$/);
    await page.click("#region-close");
    await drop(page, JSON.stringify({ type: "Point", coordinates: [10, 50] }));
    await shows(page, "#ranking", /\d reading/);
    assert.match(await page.innerText("#ranking"), /1 reading/);
    await page.selectOption("#ranking-order", "highest");
    await page.reload();
    await shows(page, "#ranking", "1 reading");
    assert.equal(await page.inputValue("#ranking-order"), "highest");
  });

  pageTest("a refused width does not pass to the next corridor", async (visit) => {
    const page = await visit(`${url}/#dataset=speed&map=13,50,10&corridor=70,10,50,10.01,50`);
    await shows(page, "#region-count", /^0$/);
    await page.fill("#reach", "-5");
    await page.click("#draw-corridor");
    await page.mouse.click(...(await pixel(page, 50.01, 10)));
    await page.mouse.click(...(await pixel(page, 50.01, 10.02)));
    await page.click("#draw-done");
    assert.match(linked(page, "corridor"), /^70,[\d.]+,50\.0\d/);
  });
}
