// Covers a view with the pieces that all viewers share, and with grids where a token's area cuts one.

/**
 * @typedef {{west: number, south: number, east: number, north: number}} Box
 *   in 1e-7 degree from -180 and -90, without its east and north lines
 * @typedef {Box & {turn: number}} Placed turn is which copy of the world shows it
 * @typedef {Placed & {name: string}} Piece
 */

export const PIECE_SIDE = 64;
const MOST_PIECES = 32;
const [FINEST_ZOOM, COARSEST_LEVEL] = [25, 24];
const E7 = 1e7;
/** The lines at 180 and 90 degrees hold readings too. */
const WORLD = { west: 0, south: 0, east: 360 * E7 + 1, north: 180 * E7 + 1 };

/** @param {number} level */
export const cellSize = (level) => ({ width: 3 * 2 ** level, height: 2 * 2 ** level });

/** @type {(box: Box) => import("./permit.js").Edges} */
export const degrees = ({ west, south, east, north }) => [
  (west - 180 * E7) / E7,
  (south - 90 * E7) / E7,
  (east - 180 * E7) / E7,
  (north - 90 * E7) / E7,
];

/** @type {(edges: import("./permit.js").Edges, turn: number) => Box} */
const boxOf = ([west, south, east, north], turn) => ({
  west: Math.round((west + 180 - 360 * turn) * E7),
  south: Math.round((south + 90) * E7),
  east: Math.round((east + 180 - 360 * turn) * E7) + 1,
  north: Math.round((north + 90) * E7) + 1,
});

/** @type {(...boxes: Box[]) => Box} */
const overlap = (...boxes) => ({
  west: Math.max(...boxes.map((box) => box.west)),
  south: Math.max(...boxes.map((box) => box.south)),
  east: Math.min(...boxes.map((box) => box.east)),
  north: Math.min(...boxes.map((box) => box.north)),
});

/** @param {Box} box */
const isFilled = (box) => box.west < box.east && box.south < box.north;

/**
 * @param {L.LatLngBounds} view
 * @param {number} zoom every viewer takes the same level at a zoom, so that they share pieces
 * @param {import("./permit.js").Edges | null} area
 * @returns {{level: number, pieces: Piece[], strips: Placed[]}}
 */
export function planFrame(view, zoom, area) {
  const allowed = area ? [0, 1].map((turn) => overlap(boxOf(area, turn), WORLD)) : [WORLD];
  const [west, east] = [view.getWest(), view.getEast()];
  // In a view wider than the world, the readings go in the copy at its middle.
  const shown = east - west < 360 ? [west, east] : [(west + east) / 2];
  const turns = new Set(shown.map((longitude) => Math.floor((longitude + 180) / 360)));
  for (let level = FINEST_ZOOM - Math.round(zoom); ; level++) {
    const parts = [...turns].flatMap((turn) => {
      const seen = boxOf([west, view.getSouth(), east, view.getNorth()], turn);
      return allowed.map((limits) => cover({ ...overlap(seen, limits), turn }, limits, level));
    });
    const pieces = parts.flatMap((part) => part.pieces);
    if (pieces.length <= MOST_PIECES || level >= COARSEST_LEVEL) {
      return { level, pieces, strips: parts.flatMap((part) => part.strips) };
    }
  }
}

/** @type {(seen: Placed, limits: Box, level: number) => {pieces: Piece[], strips: Placed[]}} */
function cover(seen, limits, level) {
  if (!isFilled(seen)) return { pieces: [], strips: [] };
  const cell = cellSize(level);
  const [width, height] = [PIECE_SIDE * cell.width, PIECE_SIDE * cell.height];
  /** @type {Piece[]} */
  const pieces = [];
  for (let y = Math.floor(seen.south / height); y * height < seen.north; y++) {
    for (let x = Math.floor(seen.west / width); x * width < seen.east; x++) {
      const [west, south] = [x * width, y * height];
      const piece = { west, south, east: west + width, north: south + height };
      const { east, north } = overlap(piece, WORLD);
      if (
        west >= limits.west &&
        south >= limits.south &&
        east <= limits.east &&
        north <= limits.north
      ) {
        pieces.push({ ...piece, name: `${x}_${y}`, turn: seen.turn });
      }
    }
  }
  // Strips keep to the pieces' cells where the area lets them, so that they hold still in a pan.
  const all = overlap(limits, {
    west: Math.floor(seen.west / cell.width) * cell.width,
    south: Math.floor(seen.south / cell.height) * cell.height,
    east: Math.ceil(seen.east / cell.width) * cell.width,
    north: Math.ceil(seen.north / cell.height) * cell.height,
  });
  const [first, last] = [pieces[0], pieces.at(-1)];
  const strips =
    first && last
      ? [
          { ...all, north: first.south },
          { ...all, south: last.north },
          { ...all, south: first.south, north: last.north, east: first.west },
          { ...all, south: first.south, north: last.north, west: last.east },
        ]
      : [all];
  return {
    pieces,
    strips: strips.map((strip) => ({ ...overlap(strip, all), turn: seen.turn })).filter(isFilled),
  };
}
