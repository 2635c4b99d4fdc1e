// Narrows a region or a file of roads to a direction and a class. The heat map's pieces take no tags.

import { element, make } from "./dom.js";
import { KINDS } from "./shapes.js";
import { follow, go, state } from "./state.js";

/** @typedef {Record<string, "angle" | string[]>} Tags */

const DIRECTIONS = [
  "North",
  "North-east",
  "East",
  "South-east",
  "South",
  "South-west",
  "West",
  "North-west",
];

/** @type {Tags} Those of the chosen dataset. */
let declared = {};

const changes = new EventTarget();

/**
 * Runs a task now, and again whenever the dataset's tags change, as when they are first listed.
 * @param {AbortSignal} signal
 * @param {(signal: AbortSignal) => void} task its signal also ends with the next run
 */
export function askAgainWithTags(signal, task) {
  let run = new AbortController();
  const start = () => {
    run.abort();
    run = new AbortController();
    task(AbortSignal.any([signal, run.signal]));
  };
  changes.addEventListener("change", start, { signal });
  start();
}

export const hasTags = () => Object.keys(declared).length > 0;

/** @param {Tags} tags */
export function offerTags(tags) {
  if (JSON.stringify(tags) === JSON.stringify(declared)) return;
  declared = tags;
  element("tags").replaceChildren();
  show();
  changes.dispatchEvent(new Event("change"));
}

/**
 * Each direction is a quarter of the circle. A link may name a tag that the dataset lacks.
 * @param {string} tag
 */
function optionsOf(tag) {
  const kind = Object.hasOwn(declared, tag) ? declared[tag] : undefined;
  if (!kind) return [];
  /** @type {(label: string, choice: string) => HTMLOptionElement} */
  const option = (label, choice) => new Option(label, `${tag}:${choice}`);
  return [
    ...(kind === "angle"
      ? DIRECTIONS.map((name, i) => option(name, `${(45 * i + 315) % 360}..${45 * i + 45}`))
      : kind.map((name) => option(name, name))),
    option("None", "null"),
  ];
}

const selects = () => [...element("tags").querySelectorAll("select")];

/** @param {string} term */
const tagOf = (term) => term.replace(/:.*/, "");

/** Every term shows, and stays until its own selector is changed. */
function show() {
  const terms = state.where.split(",").filter(Boolean);
  const tags = [...new Set([...Object.keys(declared), ...terms.map(tagOf)])];
  element("tags").hidden = tags.length === 0 || !(state.file || KINDS.some((kind) => state[kind]));
  for (const select of selects()) {
    if (!tags.includes(select.name)) select.parentElement?.remove();
  }
  for (const tag of tags) {
    const select = selects().find(({ name }) => name === tag) ?? addSelect(tag);
    const chosen = terms.filter((term) => tagOf(term) === tag).join();
    const options = [new Option("Any", ""), ...optionsOf(tag)];
    if (!options.some(({ value }) => value === chosen)) {
      options.push(new Option(chosen.replace(`${tag}:`, ""), chosen));
    }
    select.replaceChildren(...options);
    select.value = chosen;
  }
}

/** @param {string} tag */
function addSelect(tag) {
  const select = Object.assign(document.createElement("select"), { name: tag });
  element("tags").append(make("label", "", make("span", "", tag), select));
  return select;
}

export function showTagFilter() {
  element("tags").addEventListener("change", () => {
    const chosen = selects().filter(({ value }) => value);
    go({ where: chosen.map(({ value }) => value).join() });
  });
  follow(["where", "file", ...KINDS], show);
}
