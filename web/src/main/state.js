// What the page shows. All of it is in the URL's fragment, so a link shares the view.

const DEFAULTS = {
  view: "map",
  dataset: "",
  /** A key of LIVE_SECONDS, "all" or "between"; empty until one is chosen. */
  range: "",
  from: "",
  to: "",
  colour: "avg",
  /** zoom,latitude,longitude */
  map: "",
  /** west,south,east,north */
  box: "",
};

/** @typedef {keyof typeof DEFAULTS} Key */

const KEYS = /** @type {Key[]} */ (Object.keys(DEFAULTS));

/** @type {Map<string, number>} The ranges that trail the present. */
export const LIVE_SECONDS = new Map([
  ["1m", 60],
  ["10m", 600],
  ["1h", 3600],
  ["24h", 86400],
]);

/** @type {Partial<Record<Key, string[]>>} */
const CHOICES = {
  view: ["map", "cluster"],
  range: [...LIVE_SECONDS.keys(), "all", "between"],
  colour: ["avg", "max", "min", "count"],
};

export const state = readUrl();
const changes = new EventTarget();

function readUrl() {
  const given = new URLSearchParams(location.hash.slice(1));
  const read = { ...DEFAULTS };
  for (const key of KEYS) {
    const value = given.get(key);
    if (value && (CHOICES[key]?.includes(value) ?? true)) read[key] = value;
  }
  return read;
}

/** @param {Partial<typeof DEFAULTS>} change */
function linkTo(change) {
  const next = { ...state, ...change };
  const set = KEYS.filter((key) => next[key] !== DEFAULTS[key]);
  const pairs = new URLSearchParams(set.map((key) => [key, next[key]]));
  return `#${pairs.toString().replaceAll("%2C", ",").replaceAll("%3A", ":")}`;
}

/** @param {Partial<typeof DEFAULTS>} change */
export function update(change) {
  Object.assign(state, change);
  history.replaceState(null, "", linkTo({}));
  changes.dispatchEvent(new Event("change"));
}

/**
 * Runs a task now and whenever one of some keys changes. The signal ends the previous run.
 * @param {Key[]} keys
 * @param {(signal: AbortSignal) => void} task
 */
export function follow(keys, task) {
  let seen = "";
  let run = new AbortController();
  const check = () => {
    const values = JSON.stringify(keys.map((key) => state[key]));
    if (values === seen) return;
    seen = values;
    run.abort();
    run = new AbortController();
    task(run.signal);
  };
  changes.addEventListener("change", check);
  check();
}

export function range() {
  return state.range || "10m";
}

/** @returns {{from?: string, to?: string}} The chosen time, as parameters of a query. */
export function timeBounds() {
  if (LIVE_SECONDS.has(range())) return { from: `now-${range()}`, to: "now" };
  return range() === "all" ? {} : { from: state.from, to: state.to };
}

/**
 * @param {string} text
 * @param {number} count
 * @returns {number[]} So many numbers between commas, or none if the text is anything else.
 */
export function numbers(text, count) {
  const parts = text.split(",").map(Number);
  return parts.length === count && parts.every(Number.isFinite) ? parts : [];
}

addEventListener("hashchange", () => update(readUrl()));
