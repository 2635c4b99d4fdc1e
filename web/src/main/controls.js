// The bar at the top: the views, the dataset, the time and the colour.
import { get } from "./api.js";
import { element, field } from "./dom.js";
import { keepFresh } from "./freshness.js";
import { follow, range, state, update } from "./state.js";

const HOUR_MILLIS = 3_600_000;

export function showControls() {
  for (const view of ["map", "cluster"]) {
    const tab = element(`tab-${view}`);
    tab.addEventListener("click", () => update({ view }));
    follow(["view"], () => tab.setAttribute("aria-current", String(state.view === view)));
  }
  field("dataset").addEventListener("change", () => update({ dataset: field("dataset").value }));
  field("colour").addEventListener("change", () => update({ colour: field("colour").value }));
  field("range").addEventListener("change", () => chooseRange(field("range").value));
  for (const bound of ["from", "to"]) {
    field(bound).addEventListener("change", () => {
      const local = field(bound).value;
      update({ [bound]: local && new Date(local).toISOString() });
    });
  }
  follow(["range", "from", "to", "colour"], () => {
    field("range").value = range();
    field("colour").value = state.colour;
    for (const bound of /** @type {const} */ (["from", "to"])) {
      field(bound)
        .closest("label")
        ?.toggleAttribute("hidden", range() !== "between");
      // Setting a field while somebody types in it would move the caret.
      if (document.activeElement !== field(bound)) field(bound).value = localTime(state[bound]);
    }
  });
  follow(["view", "dataset"], (signal) => {
    if (state.view === "map")
      void keepFresh("datasets", 3000, signal, (fresh) => listDatasets(fresh, signal));
  });
}

/** @param {string} chosen */
function chooseRange(chosen) {
  const minute = Math.ceil(Date.now() / 60_000) * 60_000;
  const between = chosen === "between";
  update({
    range: chosen,
    from: between ? new Date(minute - HOUR_MILLIS).toISOString() : "",
    to: between ? new Date(minute).toISOString() : "",
  });
}

/** @param {string} instant */
function localTime(instant) {
  const date = new Date(instant);
  if (Number.isNaN(date.getTime())) return "";
  return new Date(date.getTime() - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 16);
}

/**
 * @param {(cut: number) => void} fresh
 * @param {AbortSignal} signal
 */
async function listDatasets(fresh, signal) {
  const catalog = /** @type {{cut: number, datasets: {name: string}[]}} */ (
    await get("v1/datasets", {}, signal)
  );
  fresh(catalog.cut);
  const names = catalog.datasets.map((dataset) => dataset.name).sort();
  if (state.dataset && !names.includes(state.dataset)) names.push(state.dataset);
  const select = field("dataset");
  if (select.textContent !== names.join("")) {
    select.replaceChildren(...names.map((name) => new Option(name)));
  }
  if (!state.dataset) {
    element("notice").hidden = names.length > 0;
    element("notice").textContent = "No readings yet. The first write creates a dataset.";
    update({ dataset: names.includes("speed") ? "speed" : (names[0] ?? "") });
  }
  select.value = state.dataset;
}
