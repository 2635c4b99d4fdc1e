// Repeats the page's questions, and says plainly when an answer on the screen is not fresh.
import { element } from "./dom.js";
import { figure } from "./format.js";

/** How late an answer may be before the page says so. */
const GRACE_MILLIS = 4000;
const RETRY_MILLIS = 1000;

/** @type {Set<{freshAt: number, dueAt: number, failure: string}>} */
const sources = new Set();
let newestCut = -1;

/**
 * Runs a task again and again until the signal ends it. A slow task gets longer rests.
 * @param {number} periodMillis
 * @param {AbortSignal} signal
 * @param {(fresh: (cut: number) => void) => Promise<void>} task reports each fresh answer
 */
export async function keepFresh(periodMillis, signal, task) {
  const source = { freshAt: 0, dueAt: Date.now(), failure: "" };
  sources.add(source);
  signal.addEventListener("abort", () => sources.delete(source));
  while (!signal.aborted) {
    const start = Date.now();
    let restMillis = RETRY_MILLIS;
    try {
      await task((cut) => {
        newestCut = cut;
        Object.assign(source, {
          freshAt: Date.now(),
          dueAt: Date.now() + periodMillis,
          failure: "",
        });
        show();
      });
      restMillis = Math.max(periodMillis, 4 * (Date.now() - start));
      source.dueAt = Date.now() + restMillis;
    } catch (error) {
      source.failure = error instanceof Error ? error.message : String(error);
      show();
    }
    await new Promise((resolve) => setTimeout(resolve, restMillis));
  }
}

function show() {
  const late = [...sources].filter(
    (source) => source.failure || Date.now() > source.dueAt + GRACE_MILLIS,
  );
  const worst = late.find((source) => source.failure) ?? late[0];
  document.body.className = worst ? "stale" : newestCut < 0 ? "" : "fresh";
  element("stale").hidden = !worst;
  if (worst) {
    const since = worst.freshAt ? ` since ${new Date(worst.freshAt).toLocaleTimeString()}` : "";
    const text = `Not fresh${since}: ${worst.failure || "the answer is late"}. Trying again.`;
    // Screen readers repeat an alert whenever its text is set.
    if (element("stale").textContent !== text) element("stale").textContent = text;
    element("freshness").textContent = "Not fresh";
  } else if (newestCut >= 0) {
    element("freshness").textContent = `Live · cut ${figure(newestCut)}`;
  }
}

setInterval(show, 500);
