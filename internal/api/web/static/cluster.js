// The cluster's nodes and shards, as the node that served the page sees them.

import * as api from "./api.js";
import { find, h, setPill } from "./dom.js";
import { count, counted, time } from "./format.js";
import { Panel } from "./panel.js";

/** @import { Tone } from "./types.js" */

const size = new Intl.NumberFormat("en", { style: "unit", unit: "megabyte", maximumSignificantDigits: 3 });
const health = find("#health", HTMLElement);
const summary = find("#cluster-summary", HTMLElement);

/** @param {AbortSignal} signal */
async function load(signal) {
  const { nodes, shards, horizon } = await api.cluster(signal);
  const ready = nodes.filter((node) => node.state === "ready");
  /** @param {number} short how many copies a shard lacks @returns {Tone} */
  const toneOf = (short) => (short === 0 ? "good" : short === 1 ? "warn" : "bad");

  find("#nodes", HTMLElement).replaceChildren(...nodes.map((node) => {
    const held = shards.filter((shard) => shard.replicas.includes(node.name)).length;
    const tone = ready.includes(node) ? "good" : node.state === "down" ? "bad" : "warn";
    return h("div", { className: `node ${tone}` }, h("b", {}, node.name), h("span", {}, node.state),
      h("div", { className: "note" }, [counted(held, "shard"), node.bytes && size.format(node.bytes / 1e6), node.zone && `zone ${node.zone}`, node.reason].filter(Boolean).join(" · ")));
  }));
  find("#shards", HTMLElement).replaceChildren(...shards.map((shard) => h("i", {
    className: `shard ${toneOf(shard.short?.length ?? 0)}`,
    title: `shard ${shard.id} on ${shard.replicas.join(", ")}: ${counted(shard.sites?.length ?? 0, "site")}` +
      (shard.short?.length ? `; not served by ${shard.short.join(", ")}` : "") +
      (shard.move ? `; moving from ${shard.move.from} to ${shard.move.to}, ${Math.floor(100 * shard.move.progress)}% copied` : ""),
  })));

  const lacking = shards.map((shard) => shard.short?.length ?? 0);
  const [short, out] = [lacking.filter((n) => n === 1).length, lacking.filter((n) => n > 1).length];
  const moving = shards.filter((shard) => shard.move).length;
  setPill(health, toneOf(Math.max(ready.length < nodes.length ? 1 : 0, ...lacking)), `${ready.length} of ${counted(nodes.length, "node")} ready`);
  summary.textContent = [
    counted(shards.length, "shard"),
    short + out === 0 && "all with three copies",
    short > 0 && `${count(short)} short of a copy`,
    out > 0 && `${count(out)} out of service`,
    moving > 0 && `${count(moving)} moving`,
    horizon && `data kept from ${time(horizon).slice(0, 10)}`,
  ].filter(Boolean).join(", ");
}

// A node waits two seconds at most for the others, so a longer silence is its own.
const patience = { seconds: 6, advice: "this node may be frozen or cut off, and any other node serves the same page" };

export const clusterPanel = new Panel("#cluster", load, { onFailure: () => setPill(health, "bad", "Cluster unknown"), patience });
