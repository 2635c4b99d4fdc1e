// Repeats the page's questions, and says plainly when an answer on the screen is not fresh.
import { Refusal } from "./api.js";
import { element, setText } from "./dom.js";
import { clock } from "./format.js";
import { range, state } from "./state.js";

/** How late an answer may be before the page says so. */
const GRACE_MILLIS = 4000;
const RETRY_MILLIS = 1000;

/**
 * A question that is being repeated.
 * @typedef {object} Source
 * @property {string} part the part of the page that shows its answers
 * @property {boolean} answered
 * @property {number} dueAt
 * @property {string} failure
 */

/** @type {Set<Source>} */
const sources = new Set();
/** @type {Map<string, {at: number, dueAt: number}>} The last answer in each part of the page. */
const shown = new Map();
/** What the red bar says, if it shows. */
let trouble = "";
/** @type {number | undefined} The oldest answer on the screen when that trouble began. */
let staleSince;

/**
 * Runs a task again and again until the signal ends it. Trouble that the page is in lasts until the
 * task has an answer. A tab that nobody sees asks nothing.
 * @param {string} part
 * @param {number | Promise<number>} period in milliseconds
 * @param {AbortSignal} signal
 * @param {(fresh: (leastRestMillis?: number) => void) => Promise<void>} task reports each fresh answer
 */
export async function keepFresh(part, period, signal, task) {
  const source = { part, answered: false, dueAt: Date.now(), failure: trouble };
  sources.add(source);
  signal.addEventListener("abort", () => sources.delete(source));
  show();
  const periodMillis = await period;
  while (!signal.aborted) {
    if (document.hidden) {
      Object.assign(source, { answered: false, dueAt: Infinity });
      await new Promise((resolve) =>
        document.addEventListener("visibilitychange", resolve, { once: true }),
      );
      source.dueAt = Date.now();
      show();
      continue;
    }
    let restMillis = periodMillis;
    try {
      await task((leastRestMillis = 0) => {
        restMillis = Math.max(periodMillis, leastRestMillis);
        Object.assign(source, { answered: true, dueAt: Date.now() + restMillis, failure: "" });
        shown.set(part, { at: Date.now(), dueAt: source.dueAt });
        show();
      });
    } catch (error) {
      source.failure = error instanceof Error ? error.message : String(error);
      restMillis = error instanceof Refusal ? error.waitMillis : RETRY_MILLIS;
      show();
    }
    await new Promise((resolve) => setTimeout(resolve, restMillis));
  }
}

/** @param {{dueAt: number} | undefined} answer */
const isLate = (answer) => answer !== undefined && Date.now() > answer.dueAt + GRACE_MILLIS;

function show() {
  const all = [...sources];
  const worst = all.find((source) => source.failure) ?? all.find(isLate);
  const live = !worst && all.length > 0 && all.every((source) => source.answered);
  const old = all.some((source) => isLate(shown.get(source.part)));
  trouble = worst ? worst.failure || "the answer is late" : "";
  document.body.className = worst ? "stale" : live ? "fresh" : old ? "old" : "";
  element("stale").hidden = !worst;
  if (worst) {
    const times = all.flatMap(({ part }) => shown.get(part)?.at ?? []);
    staleSince ??= times.length > 0 ? Math.min(...times) : undefined;
    const since = staleSince ? ` since ${clock(staleSince)}` : "";
    setText(element("stale"), `Not fresh${since}: ${trouble}. Trying again.`);
  } else {
    staleSince = undefined;
  }
  const isFixed = state.view === "map" && range() === "between" && state.to !== "";
  const sound = isFixed ? "Fixed time" : "Live";
  setText(element("freshness"), worst ? "Not fresh" : live ? sound : "Updating");
}

setInterval(show, 500);
