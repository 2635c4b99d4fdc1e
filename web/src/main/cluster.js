// The cluster view: nodes, merge lag, tiles and their replicas, from `/v1/status`.
import { ask } from "./api.js";
import { chart } from "./chart.js";
import { element, make } from "./dom.js";
import { bytes, figure, moment } from "./format.js";
import { keepFresh } from "./freshness.js";
import { permit } from "./permit.js";
import { follow, state } from "./state.js";

/**
 * @typedef {{name: string, url: string, machine: string, zone: string, health: string,
 *   ledger: string, merge_lag_ms: number, tiles: number, tile_rows: number, sealed_bytes: number,
 *   free_bytes: number}} NodeStatus
 * @typedef {{id: number, dataset: string, bbox: number[], from_ms: number, to_ms: number | null,
 *   rows: number, replicas: string[], healthy: string[], incoming: string[]}} Tile
 * @typedef {{node: string, fresh: boolean, cut: number, merge_lag_ms: number, buffer_bytes: number,
 *   nodes: NodeStatus[], tile_count: number, tiles: Tile[], warnings: string[]}} Status
 */

const LAG_POINTS = 300;
const LAG_GAP_SECONDS = 5;
const SHOWN_TILES = 200;
const MOODS = new Map([
  ["up", "good"],
  ["down", "bad"],
  ["given_up", "bad"],
]);

export function showCluster() {
  const plot = chart(element("lag-chart"), [{ label: "slowest node", stroke: "#45c8d8" }]);
  /** @type {[number, number | null][]} */
  let lags = [];
  follow(["view"], (signal) => {
    if (state.view !== "cluster") return;
    void keepFresh("cluster", 1000, signal, async (fresh) => {
      await permit();
      const status = /** @type {Status} */ (await ask("v1/status", {}, signal));
      showSummary(status);
      showNodes(status);
      showTiles(status);
      if (!status.fresh) throw new Error(`${status.node} cannot reach the ledger's leader`);
      fresh();
      const now = Date.now() / 1000;
      if (now - (lags.at(-1)?.[0] ?? now) > LAG_GAP_SECONDS) lags.push([now - 1, null]);
      lags = [...lags.slice(-LAG_POINTS), [now, status.merge_lag_ms]];
      plot([lags]);
    });
  });
}

/**
 * Only the leader hears from the nodes, so without it their figures are not known.
 * @type {(status: Status, text: string) => string}
 */
const known = (status, text) => (status.fresh ? text : "unknown");

/** @param {Tile} tile */
const missing = (tile) => tile.replicas.filter((name) => !tile.healthy.includes(name)).length;

/** @param {Status} status */
function showSummary(status) {
  const members = status.nodes.filter((node) => node.health !== "drained");
  const up = members.filter((node) => node.health === "up").length;
  const short = status.tiles.filter(missing).length;
  /** @type {(title: string, value: string, mood?: string) => HTMLElement} */
  const card = (title, value, mood = "") =>
    make(
      "div",
      "card",
      make("dt", "", title),
      make("dd", status.fresh ? mood : "", known(status, value)),
    );
  element("summary").replaceChildren(
    card("Nodes up", `${up} of ${members.length}`, up === members.length ? "good" : "bad"),
    card("Tiles short of a replica", figure(short), short === 0 ? "good" : "bad"),
    card(
      "Merge lag",
      `${figure(status.merge_lag_ms)} ms`,
      status.merge_lag_ms > 1000 ? "warn" : "",
    ),
    card("Intake buffer", bytes(status.buffer_bytes)),
    card("Tiles", figure(status.tile_count)),
    card("Newest cut", figure(status.cut)),
  );
  element("warnings").replaceChildren(...status.warnings.map((warning) => make("li", "", warning)));
}

/** @param {Status} status */
function showNodes(status) {
  /**
   * The status has zeros for a node that the leader has not heard from.
   * @type {(node: NodeStatus, text: string) => string}
   */
  const heard = (node, text) =>
    node.health === "up" || (node.free_bytes > 0 && MOODS.get(node.health) !== "bad")
      ? known(status, text)
      : "unknown";
  fillTable("nodes", status.nodes, {
    Node: (node) => (node.name === status.node ? `${node.name} (this one)` : node.name),
    Health: (node) => {
      const health = known(status, node.health);
      return make("span", `chip ${MOODS.get(health) ?? "warn"}`, health.replace("_", " "));
    },
    Ledger: (node) => (node.ledger === "none" ? "" : status.fresh ? node.ledger : "member"),
    "Merge lag": (node) => heard(node, `${figure(node.merge_lag_ms)} ms`),
    Tiles: (node) => heard(node, figure(node.tiles)),
    Readings: (node) => heard(node, figure(node.tile_rows)),
    Sealed: (node) => heard(node, bytes(node.sealed_bytes)),
    "Free disk": (node) => heard(node, bytes(node.free_bytes)),
    Machine: (node) => (node.zone ? `${node.machine} in ${node.zone}` : node.machine),
    Address: (node) => node.url,
  });
}

/** @param {Status} status */
function showTiles(status) {
  const tiles = status.tiles
    .toSorted((a, b) => missing(b) - missing(a) || b.id - a.id)
    .slice(0, SHOWN_TILES);
  element("tiles-title").textContent =
    tiles.length < status.tile_count
      ? `${tiles.length} of ${figure(status.tile_count)} tiles: the weakest, then the newest`
      : "Tiles";
  /** @type {(tile: Tile, name: string) => HTMLElement} */
  const replica = (tile, name) => {
    if (!status.fresh) return make("span", "chip", name);
    return tile.healthy.includes(name)
      ? make("span", "chip good", name)
      : make("span", "chip bad", `${name} missing`);
  };
  fillTable("tiles", tiles, {
    Tile: (tile) => String(tile.id),
    Dataset: (tile) => tile.dataset,
    Replicas: (tile) =>
      make(
        "span",
        "",
        ...tile.replicas.map((name) => replica(tile, name)),
        ...tile.incoming.map((name) => make("span", "chip warn", `${name} copying`)),
      ),
    Readings: (tile) => known(status, figure(tile.rows)),
    "West, south, east, north": (tile) => tile.bbox.map((edge) => edge.toFixed(3)).join(", "),
    From: (tile) => (tile.from_ms > 0 ? moment(tile.from_ms) : "the start"),
    To: (tile) => (tile.to_ms === null ? "open" : moment(tile.to_ms)),
  });
}

/**
 * @template T
 * @param {string} id
 * @param {T[]} items
 * @param {Record<string, (item: T) => Node | string>} columns
 */
function fillTable(id, items, columns) {
  element(id).replaceChildren(
    make("tr", "", ...Object.keys(columns).map((title) => make("th", "", title))),
    ...items.map((item) =>
      make("tr", "", ...Object.values(columns).map((cell) => make("td", "", cell(item)))),
    ),
  );
}
