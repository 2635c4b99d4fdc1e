// Reads a frame of pieces in the packed format, which is nothing but variable-length integers.
import { PIECE_SIDE } from "./frame-plan.js";

/**
 * @param {Uint8Array} bytes
 * @returns {{from: number, to: number | null, pieces: import("./api.js").Cell[][]}}
 */
export function unpack(bytes) {
  let at = 0;
  function next() {
    for (let value = 0, weight = 1; ; weight *= 128) {
      const byte = bytes[at++];
      if (byte === undefined) throw new Error("the heat map came cut short");
      value += (byte % 128) * weight;
      if (byte < 128) return value;
    }
  }
  /** The sign is in the first byte, since a large number loses its last bit. */
  function signed() {
    const negative = (bytes[at] ?? 0) % 2 === 1;
    return negative ? -(next() + 1) / 2 : next() / 2;
  }
  const [, from, end] = [next(), next(), next()];
  const pieces = [];
  while (at < bytes.length) {
    const [length, unit] = [next(), 10 ** next()];
    let index = -1;
    pieces.push(
      Array.from({ length }, () => {
        index += 1 + next();
        const [count, min, spread, excess] = [next(), signed(), next(), next()];
        return {
          col: index % PIECE_SIDE,
          row: Math.floor(index / PIECE_SIDE),
          count,
          avg: (min + excess / count) / unit,
          min: min / unit,
          max: (min + spread) / unit,
        };
      }),
    );
  }
  return { from, to: end === 0 ? null : end - 1, pieces };
}
