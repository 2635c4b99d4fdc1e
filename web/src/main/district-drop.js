// Takes a file of districts, dropped on the page or chosen in a dialog.
import { aggregate, geoJsonBody } from "./api.js";
import { keep, readDistricts } from "./district-file.js";
import { element, field } from "./dom.js";
import { go, state, update } from "./state.js";

export function takeDistrictFiles() {
  element("districts-open").addEventListener("click", () => field("districts-file").click());
  field("districts-file").addEventListener("change", () => {
    void take(field("districts-file").files?.[0]);
    field("districts-file").value = "";
  });
  addEventListener("dragover", (event) => {
    if (!event.dataTransfer?.types.includes("Files")) return;
    event.preventDefault();
    element("drop").hidden = false;
  });
  element("drop").addEventListener("dragleave", () => (element("drop").hidden = true));
  addEventListener("drop", (event) => {
    element("drop").hidden = true;
    if (!event.dataTransfer?.files.length) return;
    event.preventDefault();
    void take(event.dataTransfer.files[0]);
  });
  element("problem-close").addEventListener("click", () => {
    element("problem").hidden = true;
    element("districts-open").focus();
  });
}

/** @param {File | undefined} given */
async function take(given) {
  if (!given) return;
  element("problem").hidden = true;
  try {
    if (!state.dataset) throw new Error("there is no dataset yet");
    const file = await readDistricts(given);
    // The node checks the geometries before the map draws any.
    const body = await geoJsonBody(file.districts.map(({ feature }) => feature));
    await aggregate(state.dataset, { body }, { from: 0, to: 0 }, new AbortController().signal);
    keep(file);
    update({ file: "", district: "" });
    go({ view: "map", file: file.name, map: "" });
  } catch (error) {
    element("problem-text").textContent =
      `${given.name} cannot be shown: ${error instanceof Error ? error.message : error}.`;
    element("problem").hidden = false;
  }
}
