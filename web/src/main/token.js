// The bearer token. It lasts as long as the tab, and is never put in the URL.
import { element, field } from "./dom.js";

const KEY = "gridfold-token";
const dialog = /** @type {HTMLDialogElement} */ (element("token-dialog"));

export function token() {
  return sessionStorage.getItem(KEY) ?? "";
}

/** @param {string} cause why the last token was refused, if there was one */
export function askForToken(cause) {
  if (dialog.open) return;
  element("token-cause").textContent = cause
    ? `Refused: ${cause}.`
    : "Enter a token that may read. It is kept until you close this tab.";
  field("token").value = "";
  dialog.showModal();
}

dialog.addEventListener("submit", () => sessionStorage.setItem(KEY, field("token").value.trim()));
element("token-change").addEventListener("click", () => askForToken(""));
