// The latest verdicts and late findings. Wherever the list skips positions, a row says so, and
// fetches the verdicts there that aren't safe.

import { get, keep, search } from "./api.js";
import { badge, byId, count, isInUse, listRow } from "./dom.js";
import { nameOf, review } from "./standing.js";
import { verdictRow } from "./verdicts.js";

const [SAFE_KEPT, OTHERS_KEPT, PAGE] = [100, 3000, 1000];
/** How far back the list starts, and how far behind it may fall without skipping. */
const [RECENT_POSITIONS, MOST_BEHIND] = [1000, 200_000];
/** Of more new verdicts than this, the safe ones are sampled. */
const ALL_SHOWN = 20;

let othersKept = OTHERS_KEPT;

const row = (entry) => verdictRow(entry);

/** They take no position, so no watch has them. Each goes above the position that it was judged on. Returns the last one's number. */
async function addTurnedDown(list, seen, through) {
  const { found, next } = await search({ turned_down: true, from: seen + 1, limit: PAGE });
  for (const entry of found.reverse()) {
    if (entry.position > through) break;
    const below = [...list.children].find((it) => !(Number(it.dataset.position) > entry.position));
    const item = list.insertBefore(row(entry), below ?? null);
    if (next && entry === found[0]) {
      item.after(listRow(badge("gap", "doubt"), "Earlier turned-down changes aren't listed: search for them", ""));
    }
    seen = entry.turned_down;
  }
  trim(list);
  return seen;
}

function gapRow(from, until, cursor) {
  const span = `${count(from)} to ${count(until)}`;
  const fill = async () => {
    button.disabled = true;
    try {
      const { found, next } = await search({ from, until, cursor, result: "unsafe,unknown", limit: PAGE });
      const note = `From ${span}, safe verdicts aren't listed`;
      const last = next ? gapRow(from, until, next) : listRow(badge("gap", "doubt"), note, "");
      item.replaceWith(...found.map(row), last);
    } finally {
      button.disabled = false;
    }
  };
  const more = () => {
    othersKept += PAGE;
    fill().catch(() => {});
  };
  const item = listRow(badge("gap", "doubt"), `List more of the unsafe and unknown from ${span}`, "", more);
  const button = item.firstChild;
  return Object.assign(item, { fill });
}

function trim(list) {
  [...list.querySelectorAll(".safe")].slice(SAFE_KEPT).forEach((it) => it.remove());
  const first = list.querySelectorAll("[data-position]:not(.safe)")[othersKept];
  if (!first) return;
  while (first.nextSibling) first.nextSibling.remove();
  first.replaceWith(gapRow(1, Number(first.dataset.position)));
}

/**
 * `latestStatus` returns the same object until there is a newer one. `onNotices` gets the names of the changes that
 * notices have come for, and whether any may have been skipped.
 */
export function startFeed(latestStatus, onNotices) {
  const list = byId("feed");
  byId("hide-safe").onchange = (event) => list.classList.toggle("hide-safe", event.target.checked);
  let [through, noticesSeen, turnedDown, used] = [null, 0, 0, null];
  const advance = async (status) => {
    const { stored, retained_from } = status;
    const shown = through ?? retained_from;
    const behind = through === null ? RECENT_POSITIONS : MOST_BEHIND;
    // A notice may yet come at the last position shown, so that is asked for again.
    const from = Math.max(shown, stored - behind, retained_from + 1);
    if (from > stored) return;
    const span = (from, until, safe_per_second) => (from > until ? [] : get("watch", { from, until, safe_per_second }, 10_000));
    const later = Math.max(from, shown + 1);
    const entries = [...(await span(from, later - 1, 0)), ...(await span(later, stored, stored - shown > ALL_SHOWN ? 5 : null))];
    const noticesAt = (position) => entries.filter((it) => !it.result && it.position === position);
    const fresh = [...noticesAt(shown).slice(noticesSeen), ...entries.filter((it) => it.position > shown)];
    [through, noticesSeen] = [stored, noticesAt(stored).length];
    const gap = from > shown + 1 && gapRow(shown + 1, from - 1);
    if (gap) list.prepend(gap);
    for (const entry of fresh) list.prepend(row(entry));
    trim(list);
    const names = new Set(fresh.filter((it) => !it.result).map(nameOf));
    onNotices(names, gap && behind === MOST_BEHIND);
    await Promise.all([review(list, names, (item, entry) => item.replaceWith(row(entry))), gap && gap.fill()]);
  };
  keep(100, async () => {
    const status = latestStatus();
    byId("feed-paused").hidden = !isInUse(list);
    const isKnown = status && !document.body.classList.contains("out-of-date");
    list.dataset.empty = isKnown && !status.position ? "No verdict yet." : "Not known.";
    if (status === used || isInUse(list)) return;
    used = status;
    await advance(status);
    turnedDown = await addTurnedDown(list, turnedDown, status.stored);
  });
}
