// The bar at the top: the views, the dataset, the time, the values and the colour.
import { ask } from "./api.js";
import { element, field, setField, setText } from "./dom.js";
import { findTime, wholeMinutes } from "./find.js";
import { ZONE } from "./format.js";
import { keepFresh } from "./freshness.js";
import { everywhere, permit } from "./permit.js";
import { pageChoseTime } from "./search.js";
import { series } from "./series.js";
import { follow, go, range, state, timeBounds, update, valueBounds } from "./state.js";
import { offerTags, showTagFilter } from "./tag-filter.js";
import { isHalfTyped, isReversed, takeTyped } from "./typed-fields.js";

const HOUR_MILLIS = 3_600_000;
/** @type {("from" | "to")[]} */
const BOUNDS = ["from", "to"];
const VALUES = ["min-value", "max-value"];

/** The filter starts on the usual one, which leaves out parked cars. */
const MOVING = "3,";

/** @type {{name: string, tags?: import("./tag-filter.js").Tags}[]} As they were last listed. */
let datasets = [];

export function showControls() {
  for (const view of ["map", "cluster"]) {
    const tab = element(`tab-${view}`);
    tab.addEventListener("click", () => go({ view }));
    follow(["view"], () => tab.setAttribute("aria-current", String(state.view === view)));
  }
  field("dataset").addEventListener("change", () => {
    const time = pageChoseTime() && { range: "", from: "", to: "" };
    go({ dataset: field("dataset").value, map: "", values: "", where: "", scale: "", ...time });
  });
  field("colour").addEventListener("change", () => {
    const colour = field("colour").value;
    go({ colour, scale: [colour, state.colour].includes("count") ? "" : state.scale });
  });
  follow(["colour"], () => (field("colour").value = state.colour));
  follow(["dataset"], showDataset);
  follow(["view", "dataset"], (signal) => {
    if (state.view !== "map") return;
    void keepFresh("datasets", state.dataset ? 10_000 : 2000, signal, async (fresh) => {
      await listDatasets(signal);
      fresh();
    });
  });
  showTime();
  showFilter();
  showTagFilter();
  showSummary();
}

/** A small screen folds the controls away behind a button, which sums them up. */
function showSummary() {
  const button = element("controls-open");
  button.addEventListener("click", () => {
    button.ariaExpanded = String(button.ariaExpanded !== "true");
  });
  follow(["dataset", "range", "values"], () => {
    button.textContent = [state.dataset, range(), state.values && "filtered"]
      .filter(Boolean)
      .join(" · ");
  });
}

/**
 * A field shows only minutes, so an unchanged one keeps the link's seconds.
 * @param {"from" | "to"} bound
 */
function typedTime(bound) {
  const local = field(bound).value;
  return local === localTime(state[bound]) ? state[bound] : local && new Date(local).toISOString();
}

function showTime() {
  field("range").addEventListener("change", () => {
    if (field("range").value === "between") void startBetween().catch(() => {});
    else go({ range: field("range").value, from: "", to: "" });
  });
  const judge = takeTyped(BOUNDS, "time-problem", timeComplaint, (bound) => {
    // Each keystroke is a change, and those in one field are one step for Back.
    const typing = field(bound).dataset.link === location.hash;
    (typing ? update : go)({ from: typedTime("from"), to: typedTime("to") });
    field(bound).dataset.link = location.hash;
  });
  follow(["range", "from", "to"], () => {
    field("range").value = range();
    element("between").hidden = range() !== "between";
    BOUNDS.forEach((bound) => setField(bound, localTime(state[bound])));
    judge();
    const unshown = BOUNDS.filter((bound) => state[bound] && !localTime(state[bound]));
    const said = unshown.map((bound) => `${bound === "to" ? "To" : "From"} is ${state[bound]}`);
    element("zone").textContent = [ZONE, ...said].join(" · ");
  });
}

function timeComplaint() {
  if (isHalfTyped(...BOUNDS)) return "A time is incomplete, so the time stays as it was.";
  return isReversed("from", "to") ? "To is before From, so the time stays as it was." : "";
}

/**
 * Starts on the last hour and, if that is empty, moves to when there are readings. If the node
 * fails, the page's other questions say so.
 */
async function startBetween() {
  go({ range: "between", ...wholeMinutes(Date.now() - HOUR_MILLIS, Date.now()) });
  const chosen = () => [state.dataset, state.range, state.from, state.to].join();
  const [before, { signal }] = [chosen(), new AbortController()];
  const [hour] = await series(await everywhere(), timeBounds(), signal);
  const time = hour?.count ? null : await findTime(signal);
  if (time && chosen() === before) update(time);
}

function filterComplaint() {
  if (isHalfTyped(...VALUES)) return "A value is no number, so the filter stays as it was.";
  return isReversed("min-value", "max-value")
    ? "The first value is above the second, so the filter stays as it was."
    : "";
}

function showFilter() {
  field("filter").addEventListener("change", () => {
    go({ values: field("filter").checked ? MOVING : "" });
  });
  const judge = takeTyped(VALUES, "filter-problem", filterComplaint, () => {
    go({ values: VALUES.map((id) => field(id).value).join() });
  });
  follow(["values"], () => {
    field("filter").checked = state.values !== "";
    element("values").hidden = state.values === "";
    setField("min-value", valueBounds().min_value ?? "");
    setField("max-value", valueBounds().max_value ?? "");
    judge();
  });
}

/** @param {string} instant */
function localTime(instant) {
  const date = new Date(instant);
  if (Number.isNaN(date.getTime())) return "";
  return new Date(date.getTime() - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 16);
}

/** @param {AbortSignal} signal */
async function listDatasets(signal) {
  await permit();
  ({ datasets } = /** @type {{datasets: typeof datasets}} */ (
    await ask("v1/datasets", {}, signal)
  ));
  if (!state.dataset) {
    const names = datasetNames();
    element("notice").hidden = names.length > 0;
    setText(element("notice"), "No readings yet. The first write creates a dataset.");
    update({ dataset: names.includes("speed") ? "speed" : (names[0] ?? "") });
  }
  showDataset();
}

const datasetNames = () => datasets.map(({ name }) => name).sort();

function showDataset() {
  const names = datasetNames();
  if (state.dataset && !names.includes(state.dataset)) names.push(state.dataset);
  const select = field("dataset");
  if (select.textContent !== names.join("")) {
    select.replaceChildren(...names.map((name) => new Option(name)));
  }
  select.value = state.dataset;
  offerTags(datasets.find(({ name }) => name === state.dataset)?.tags ?? {});
}
