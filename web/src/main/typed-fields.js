// Fields whose text may be refused. A complaint stands for exactly as long as they are not in force.
import { element, field, setText } from "./dom.js";

/**
 * @param {string[]} ids fields that are taken together
 * @param {string} noteId where the complaint shows
 * @param {() => string} complaint what is wrong with their texts, or nothing
 * @param {(id: string) => void} take puts them in force, after an edit of one
 * @returns {() => void} judges them again, and is due whenever the page has filled them itself
 */
export function takeTyped(ids, noteId, complaint, take) {
  const note = element(noteId);
  function judge() {
    setText(note, complaint());
    note.hidden = !note.textContent;
  }
  for (const id of ids) {
    field(id).addEventListener("change", () => {
      judge();
      if (note.hidden) take(id);
    });
    // A half-typed text counts as empty, so going from one to the other is no change.
    field(id).addEventListener("focusout", () => {
      const wasRefused = !note.hidden;
      judge();
      if (wasRefused && note.hidden) take(id);
    });
  }
  return judge;
}

/** @param {string[]} ids */
export const isHalfTyped = (...ids) => ids.some((id) => field(id).validity.badInput);

/** @type {(first: string, second: string) => boolean} */
export const isReversed = (first, second) =>
  field(first).valueAsNumber > field(second).valueAsNumber;
