// Figures and times as people read them, in the browser's language and zone.
import { state } from "./state.js";

export const ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;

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
export const readings = (count) => `${figure(count)} reading${count === 1 ? "" : "s"}`;

/** @param {number} count */
export function bytes(count) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(count, 1)) / 10), units.length - 1);
  return `${SMALL.format(count / 1024 ** power)} ${units[power]}`;
}

/** @param {number} millis */
export function moment(millis) {
  return new Date(millis).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "long" });
}

/** @param {number} millis */
export function clock(millis) {
  return new Date(millis).toLocaleTimeString(undefined, { timeStyle: "long" });
}

/** @param {{min_value?: string, max_value?: string}} values */
export function valueRange({ min_value, max_value }) {
  if (min_value && max_value) return `values from ${min_value} to ${max_value}`;
  return min_value ? `values from ${min_value}` : max_value ? `values up to ${max_value}` : "";
}

/** @param {import("./api.js").Figures} figures */
export function summary({ count, avg, min, max }) {
  if (count === 0) return "no readings";
  const least = state.colour === "min" ? `minimum ${figure(min)} · ` : "";
  return `${least}average ${figure(avg)} · maximum ${figure(max)} · count ${figure(count)}`;
}

/** @param {number} metres */
export function distance(metres) {
  return metres < 1000 ? `${Math.round(metres)} m` : `${SMALL.format(metres / 1000)} km`;
}
