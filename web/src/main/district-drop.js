// Takes a file of districts, dropped on the page or chosen in a dialog.
import { aggregate, geoJsonBody } from "./api.js";
import { keep, missingFile, readDistricts } from "./district-file.js";
import { element, field } from "./dom.js";
import { chosenShape, KINDS } from "./shapes.js";
import { follow, go, state, update } from "./state.js";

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
  follow(["file", ...KINDS], () => {
    const broken = KINDS.some((kind) => state[kind]) && !chosenShape();
    if (missingFile()) showProblem(`This view needs ${missingFile()}. Drop that file here.`);
    else showProblem(broken ? "The shape in this link is cut off. Draw it again." : "");
  });
  element("problem-close").addEventListener("click", () => {
    element("problem").hidden = true;
    element("districts-open").focus();
  });
}

/** @param {string} text */
function showProblem(text) {
  element("problem-text").textContent = text;
  element("problem").hidden = !text;
}

/**
 * The node checks the geometries before the map draws any. It is not sent the empty ones.
 * @param {import("./district-file.js").District[]} districts
 */
async function check(districts) {
  const body = await geoJsonBody(districts.map(({ feature }) => feature));
  await aggregate(state.dataset, { body }, { from: 0, to: 0 }, new AbortController().signal).catch(
    (/** @type {Error} */ error) => {
      throw new Error(
        error.message.replace(
          /(?<=feature at index )\d+/,
          (sent) => `${districts[Number(sent)]?.index}`,
        ),
      );
    },
  );
}

/** @param {File | undefined} given */
async function take(given) {
  if (!given) return;
  element("problem").hidden = true;
  try {
    if (!state.dataset) throw new Error("there is no dataset yet");
    const file = await readDistricts(given);
    await check(file.districts);
    keep(file);
    if (file.id === state.file) {
      // The view was waiting for it, so all that follows the file must look again.
      update({ file: "" });
      update({ view: "map", file: file.id });
    } else {
      go({ view: "map", file: file.id, district: "", map: "" });
    }
  } catch (error) {
    showProblem(
      `${given.name} cannot be shown: ${error instanceof Error ? error.message : error}.`,
    );
  }
}
