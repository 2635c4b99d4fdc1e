// Pages of other sites.
import assert from "node:assert/strict";
import { HEADER, allowedUrl, elsewhereUrl, pageTest, town, url } from "./site.js";

export function testOrigins() {
  pageTest("a page of another origin can neither read nor write", async (visit) => {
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

  pageTest("a page of an allowed origin writes, reads and watches", async (visit) => {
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
        const seen = series.headers.get("Gridfold-Admin-Cut") ?? "hidden";
        await fetch(dataset, { method: "DELETE", headers: { "Gridfold-Admin-Cut": seen } });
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
}
