// Keeps the rows of changes up to date with the notices that come after their verdicts.

import { search } from "./api.js";
import { badge } from "./dom.js";

export const nameOf = (entry) => JSON.stringify(entry.switch ? [entry.switch, entry.seq] : (entry.edit ?? entry.position));

/** Lets `review` find the row. */
export function mark(item, entry) {
  item.dataset.position = entry.position;
  if (entry.result && !entry.turned_down) item.dataset.change = nameOf(entry);
  return item;
}

/** Asks the cluster again how the named changes stand. `redraw` gets each one's row, and its line of the history. */
export async function review(list, names, redraw) {
  const items = [...list.children].filter((it) => names.has(it.dataset.change));
  for (const item of items) {
    item.classList.remove("safe");
    item.querySelector(".badge").replaceWith(badge("see notice", "doubt"));
  }
  for (const item of items) {
    const { position, change } = item.dataset;
    const { found } = await search({ from: position, until: position, limit: 10_000 });
    const entry = found.find((it) => nameOf(it) === change);
    if (entry) redraw(item, entry);
  }
}
