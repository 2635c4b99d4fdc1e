// The districts as a list, in the order of the figure that colours them.
import { measure } from "./colours.js";
import { element, field, make, setText } from "./dom.js";
import { figure, readings } from "./format.js";
import { follow, go, state } from "./state.js";

/** @typedef {{name: string, figures: import("./api.js").Figures | undefined, colour: string}} Entry */

const MOST_ROWS = 250;

/**
 * @param {(index: number) => void} choose is told of a click on an entry
 * @returns {(entries: Entry[]) => void} shows them
 */
export function ranking(choose) {
  const list = element("ranking");
  /** @type {Entry[]} */
  let entries = [];
  /** @type {Map<number, ReturnType<typeof rowOf>>} Rows are kept, so that one keeps the focus. */
  let rows = new Map();

  function show() {
    const sign = state.order === "lowest" ? 1 : -1;
    const sought = field("ranking-search").value.trim().toLocaleLowerCase();
    const ranked = entries
      .map((entry, index) => {
        const value = entry.figures?.count ? entry.figures[measure()] : null;
        return { ...entry, index, value, key: value === null ? Number.MAX_VALUE : sign * value };
      })
      .sort((a, b) => a.key - b.key)
      .map((entry, place) => ({ ...entry, rank: entry.value === null ? "" : `${place + 1}` }))
      .filter(({ name }) => name.toLocaleLowerCase().includes(sought));
    rows = new Map(
      ranked.slice(0, MOST_ROWS).map((entry) => {
        const row = rows.get(entry.index) ?? rowOf(() => choose(entry.index));
        setText(row.rank, entry.rank);
        setText(row.name, entry.name);
        setText(row.count, entry.figures ? readings(entry.figures.count) : "");
        setText(row.value, figure(entry.value));
        row.value.style.borderColor = entry.colour;
        row.button.setAttribute("aria-current", String(state.district === `${entry.index}`));
        return [entry.index, row];
      }),
    );
    arrange(
      list,
      Array.from(rows.values(), (row) => row.item),
    );
    const more = ranked.length - rows.size;
    setText(
      element("ranking-more"),
      more > 0 ? `${figure(more)} more: search by name.` : hint(ranked.length),
    );
  }

  /** @param {number} found */
  function hint(found) {
    if (found === 0) return "No name matches.";
    return entries.every(({ figures }) => figures?.count === 0)
      ? "None has readings. Try another time or filter."
      : "";
  }

  follow(["file"], () => (field("ranking-search").value = ""));
  follow(["order"], () => {
    field("ranking-order").value = state.order;
    show();
  });
  field("ranking-order").addEventListener("change", () =>
    go({ order: field("ranking-order").value }),
  );
  field("ranking-search").addEventListener("input", show);
  return (given) => {
    entries = given;
    show();
  };
}

/** @param {() => void} onClick */
function rowOf(onClick) {
  const parts = {
    rank: make("small", ""),
    name: make("bdi", "name"),
    count: make("small", ""),
    value: make("span", "value"),
  };
  const button = make("button", "", ...Object.values(parts));
  button.addEventListener("click", onClick);
  return { ...parts, button, item: make("li", "", button) };
}

/**
 * An element that is moved loses the focus, so the others move around the one that has it.
 * @type {(list: HTMLElement, items: HTMLElement[]) => void}
 */
function arrange(list, items) {
  const present = [...list.children];
  if (present.length === items.length && items.every((item, i) => item === present[i])) return;
  const focused = items.find((item) => item.contains(document.activeElement));
  if (!focused) return list.replaceChildren(...items);
  present.filter((item) => item !== focused).forEach((item) => item.remove());
  focused.before(...items.slice(0, items.indexOf(focused)));
  focused.after(...items.slice(items.indexOf(focused) + 1));
}
