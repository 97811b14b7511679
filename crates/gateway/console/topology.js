// The network as a graph, with each switch in a tier. Nothing here depends on names.

import { get } from "./api.js";

/** The distance of each switch from the nearest of `roots`. One that can't be reached is in tier 0. */
function assignTiers(switches, roots) {
  for (const it of switches.values()) it.tier = null;
  const queue = [...roots];
  for (const root of roots) root.tier = 0;
  for (const here of queue) {
    for (const next of here.neighbours) {
      if (next.tier === null) queue.push(Object.assign(next, { tier: here.tier + 1 }));
    }
  }
  const tiers = [];
  for (const it of switches.values()) it.place = (tiers[(it.tier ??= 0)] ??= []).push(it) - 1;
  return tiers;
}

function build(network) {
  const entry = (it) => [it.name, { ...it, neighbours: new Set() }];
  const switches = new Map(network.switches.map(entry));
  for (const [a, , b] of network.links) {
    switches.get(a).neighbours.add(switches.get(b));
    switches.get(b).neighbours.add(switches.get(a));
  }
  const all = [...switches.values()];
  let tiers = assignTiers(switches, all.filter((it) => !it.transit));
  // A network with hosts everywhere has no tiers, so it is spread out from one switch instead.
  const isTiered = tiers.length > 1;
  if (!isTiered) tiers = assignTiers(switches, all.slice(0, 1));
  return { switches, tiers, isTiered, links: network.links.length };
}

/** It is fetched each time, since an edit may have altered it. */
export const topology = async () => build((await get("network"))[0]);
