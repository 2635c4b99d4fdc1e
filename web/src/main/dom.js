// Builds the page's elements. Strings become text nodes, never markup.

/** @param {string} id */
export function element(id) {
  const found = document.getElementById(id);
  if (!found) throw new Error(`the page has no #${id}`);
  return found;
}

/** @param {string} id a select or an input */
export function field(id) {
  return /** @type {HTMLInputElement} */ (element(id));
}

/**
 * Screen readers repeat a text whenever it is set, so an equal one is left alone.
 * @type {(target: HTMLElement, text: string) => void}
 */
export function setText(target, text) {
  if (target.textContent !== text) target.textContent = text;
}

/**
 * Setting a field while somebody types in it would move the caret, so an equal text is left alone.
 * A half-typed one reads as empty, and is not.
 * @type {(id: string, value: string) => void}
 */
export function setField(id, value) {
  if (field(id).value !== value || field(id).validity.badInput) field(id).value = value;
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function make(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}
