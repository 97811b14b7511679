// The latest verdicts and late findings.

import { follow, get, keep } from "./api.js";
import { badge, byId, count, listRow, words } from "./dom.js";
import { showWitnesses } from "./witness.js";

const KEPT = 200;
/** How far back the list starts. */
const RECENT_POSITIONS = 1000;
const SAFE_PER_SECOND = 5;

function label(entry) {
  if (entry.late) return ["late finding", "bad"];
  if (entry.withdrawn) return ["withdrawn", "good"];
  if (entry.unchecked && !entry.result) return ["unchecked", "doubt"];
  if (entry.expected) return ["expected", "doubt"];
  return [entry.result, { safe: "good", unsafe: "bad" }[entry.result] ?? "doubt"];
}

function row(entry) {
  const witnesses = [...(entry.violations ?? []), ...(entry.suspected ?? [])];
  const change = entry.switch ? `${entry.switch} seq ${entry.seq}` : "An edit";
  const kinds = [...new Set(witnesses.map((it) => words(it.kind)))].join(", ");
  const what = [change, entry.reason && words(entry.reason), kinds].filter(Boolean).join(": ");
  const [word, tone] = label(entry);
  const title = `${change} (${word} at position ${count(entry.position)})`;
  const choose = witnesses.length ? () => showWitnesses(title, witnesses) : null;
  const item = listRow(badge(word, tone), what, count(entry.position), choose);
  item.classList.toggle("safe", entry.result === "safe");
  return item;
}

export function startFeed() {
  const list = byId("feed");
  byId("hide-safe").onchange = (event) => list.classList.toggle("hide-safe", event.target.checked);
  let [waiting, shownThrough] = [[], -1];
  keep(200, async () => {
    if (list.matches(":hover, :has(:focus-visible)")) return;
    list.prepend(...waiting.splice(0).reverse().map(row));
    while (list.children.length > KEPT) list.lastChild.remove();
  });
  keep(1000, async () => {
    const [{ stored, retained_from }] = await get("status");
    const from = Math.max(shownThrough + 1, stored - RECENT_POSITIONS, retained_from);
    await follow({ from, safe_per_second: SAFE_PER_SECOND }, (entries) => {
      waiting = [...waiting, ...entries].slice(-KEPT);
      shownThrough = entries.at(-1)?.position ?? shownThrough;
    });
  });
}
