// The cluster's nodes and shards, as the node that served the page sees them.

import * as api from "./api.js";
import { find, h, setPill, update } from "./dom.js";
import { count, counted, iso } from "./format.js";
import { Panel } from "./panel.js";
import { hasCode } from "./problem.js";
import { Reader } from "./reader.js";

/** @import { Cluster, Tone } from "./types.js" */

const size = new Intl.NumberFormat("en", { style: "unit", unit: "megabyte", maximumSignificantDigits: 3 });
const health = find("#health", HTMLElement);
const summary = find("#cluster-summary", HTMLElement);
const squares = find("#shards", HTMLElement);

/** @type {Cluster["shards"]} */
let shards = [];

const unmark = () => squares.querySelector(".marked")?.classList.remove("marked");
const reader = new Reader(squares, {
  size: () => ({ columns: shards.length, rows: 1 }),
  locate({ clientX, clientY }) {
    const boxes = [...squares.children].map((square) => square.getBoundingClientRect());
    return { column: boxes.findLastIndex(({ left, top }) => left <= clientX && top <= clientY), row: 0 };
  },
  describe({ column }) {
    const { id, replicas, sites, short, move } = shards[column];
    return [
      `shard ${id}`,
      `${counted(sites?.length ?? 0, "site")}, on ${replicas.join(", ")}`,
      short?.length ? `not served by ${short.join(", ")}` : "",
      move ? `moving from ${move.from} to ${move.to}, ${Math.floor(100 * move.progress)}% copied` : "",
    ].filter(Boolean);
  },
  mark({ column }) {
    unmark();
    const square = squares.querySelectorAll("i")[column];
    square.classList.add("marked");
    return square;
  },
  unmark,
});

/** @param {AbortSignal} signal */
async function load(signal) {
  // A token that is limited to some sites may not see the cluster.
  const cluster = await api
    .cluster(signal)
    .catch((error) => (hasCode(error, "forbidden") ? undefined : Promise.reject(error)));
  find("#cluster", HTMLElement).hidden = health.hidden = !cluster;
  if (!cluster) return;
  const { nodes, horizon } = cluster;
  shards = cluster.shards;
  const ready = nodes.filter((node) => node.state === "ready");
  /** @param {Cluster["shards"][0]} shard @returns {Tone} */
  const toneOf = (shard) => (shard.stopped ? "bad" : shard.short?.length ? "warn" : "good");

  update(
    find("#nodes", HTMLElement),
    nodes.map((node) => {
      const held = shards.filter((shard) => shard.replicas.includes(node.name)).length;
      const tone = ready.includes(node) ? "good" : node.state === "down" ? "bad" : "warn";
      return h(
        "div",
        { className: `node ${tone}` },
        h("b", {}, node.name),
        h("span", {}, node.state),
        h(
          "div",
          { className: "note" },
          [
            counted(held, "shard"),
            node.bytes && size.format(node.bytes / 1e6),
            node.zone && `zone ${node.zone}`,
            node.reason,
          ]
            .filter(Boolean)
            .join(" · "),
        ),
      );
    }),
  );
  update(
    squares,
    shards.map((shard) => h("i", { className: `shard ${toneOf(shard)}` })),
  );
  reader.redrawn();

  const [short, out] = ["warn", "bad"].map((tone) => shards.filter((shard) => toneOf(shard) === tone).length);
  const moving = shards.filter((shard) => shard.move).length;
  setPill(
    health,
    out > 0 ? "bad" : short > 0 || ready.length < nodes.length ? "warn" : "good",
    `${ready.length} of ${counted(nodes.length, "node")} ready`,
  );
  summary.textContent = [
    counted(shards.length, "shard"),
    short + out === 0 && "all with three copies",
    short > 0 && `${count(short)} short of a copy`,
    out > 0 && `${count(out)} out of service`,
    moving > 0 && `${count(moving)} moving`,
    horizon && `data kept from ${iso(horizon).slice(0, 10)}`,
  ]
    .filter(Boolean)
    .join(", ");
}

export const clusterPanel = new Panel("#cluster", load, {
  onFailure: () => setPill(health, "bad", "Cluster unknown"),
  // A node waits two seconds at most for the others, so a longer silence is its own.
  answersWithin: 6,
});
