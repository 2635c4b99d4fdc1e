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

export const hasTags = () => Object.keys(declared).length > 0;

/** @param {Tags} tags */
export function offerTags(tags) {
  if (JSON.stringify(tags) === JSON.stringify(declared)) return;
  declared = tags;
  element("tags").replaceChildren(
    ...Object.entries(tags).map(([tag, kind]) => {
      const select = Object.assign(document.createElement("select"), { name: tag });
      select.append(new Option("Any", ""), ...optionsOf(kind), new Option("None", "null"));
      return make("label", "", make("span", "", tag), select);
    }),
  );
  show();
}

/**
 * Each direction is a quarter of the circle.
 * @param {"angle" | string[]} kind
 */
function optionsOf(kind) {
  return kind === "angle"
    ? DIRECTIONS.map((name, i) => new Option(name, `${(45 * i + 315) % 360}..${45 * i + 45}`))
    : kind.map((name) => new Option(name));
}

const selects = () => [...element("tags").querySelectorAll("select")];

function show() {
  element("tags").hidden = !hasTags() || !(state.file || KINDS.some((kind) => state[kind]));
  const terms = state.where.split(",").map((term) => term.split(":"));
  for (const select of selects()) {
    select.value = terms.find(([tag]) => tag === select.name)?.[1] ?? "";
  }
}

export function showTagFilter() {
  element("tags").addEventListener("change", () => {
    const chosen = selects().filter(({ value }) => value);
    go({ where: chosen.map(({ name, value }) => `${name}:${value}`).join() });
  });
  follow(["where", "file", ...KINDS], show);
}
