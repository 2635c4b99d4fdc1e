// Figures and times as people read them, in the browser's language and zone.

const FIGURE = new Intl.NumberFormat(undefined, { maximumFractionDigits: 2 });
const SMALL = new Intl.NumberFormat(undefined, { maximumSignificantDigits: 3 });
const VALUE_DECIMALS = 6;

/** @param {number | null} value */
export function figure(value) {
  if (value === null) return "–";
  return (Math.abs(value) < 1 ? SMALL : FIGURE).format(value);
}

/**
 * Writes an end of a range, with enough decimals for three digits of its width.
 * @type {(value: number, width: number) => string}
 */
export function rangeEnd(value, width) {
  const decimals = Math.min(Math.max(2 - Math.floor(Math.log10(width)), 0), VALUE_DECIMALS);
  return value.toLocaleString(undefined, { maximumFractionDigits: decimals });
}

/** @param {number} count */
export function bytes(count) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(count, 1)) / 10), units.length - 1);
  return `${SMALL.format(count / 1024 ** power)} ${units[power]}`;
}

/** @param {number} millis */
export function moment(millis) {
  return new Date(millis).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });
}

/** @param {number} metres */
export function distance(metres) {
  return metres < 1000 ? `${Math.round(metres)} m` : `${SMALL.format(metres / 1000)} km`;
}
