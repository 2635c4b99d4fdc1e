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
  /** least,greatest: the values that count. Either may be empty. */
  values: "",
  /** The tags that count in a region or a file, as the API takes them. */
  where: "",
  /** low,high: the ends of the colours. Empty if they follow the view. */
  scale: "",
  /** west,south,east,north */
  box: "",
  /** longitude,latitude,metres */
  circle: "",
  /** longitude,latitude,... */
  polygon: "",
  /** metres,longitude,latitude,... */
  corridor: "",
  /** The id of the dropped file, which only this tab has. */
  file: "",
  /** The index of a feature in that file. */
  district: "",
  /** Which end of the file's ranking comes first. */
  order: "lowest",
};

/** @typedef {keyof typeof DEFAULTS} Key */

/** @typedef {Partial<typeof DEFAULTS>} Change */

/** @type {Key[]} The keys that decide which readings count, wherever they are. */
export const READINGS = ["dataset", "range", "from", "to", "values"];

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
  order: ["lowest", "highest"],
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

/** @param {Change} change */
function linkTo(change) {
  const next = { ...state, ...change };
  const set = KEYS.filter((key) => next[key] !== DEFAULTS[key]);
  const pairs = new URLSearchParams(set.map((key) => [key, next[key]]));
  return `#${pairs.toString().replaceAll("%2C", ",").replaceAll("%3A", ":")}`;
}

/**
 * Amends the present view, as the page does by itself.
 * @param {Change} change
 */
export function update(change) {
  Object.assign(state, change);
  history.replaceState(null, "", linkTo({}));
  changes.dispatchEvent(new Event("change"));
}

/**
 * Takes a step that the user chose, and that Back undoes.
 * @param {Change} change
 */
export function go(change) {
  if (linkTo(change) !== linkTo({})) history.pushState(null, "");
  update(change);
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

/** @returns {{min_value?: string, max_value?: string}} The chosen values, likewise. */
export function valueBounds() {
  const [min_value, max_value] = state.values.split(",");
  return { min_value, max_value };
}

/**
 * @param {string} text
 * @returns {number[]} The numbers between its commas, or none if it is anything else.
 */
export function numbers(text) {
  const parts = text.split(",").map((part) => (part ? Number(part) : NaN));
  return parts.every(Number.isFinite) ? parts : [];
}

addEventListener("popstate", () => update(readUrl()));
