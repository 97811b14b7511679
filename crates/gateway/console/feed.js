// The latest verdicts and late findings. Wherever the list skips positions, a row says so, and
// fetches the verdicts there that aren't safe, and the notices that were told there.

import { get, keep, search } from "./api.js";
import { badge, byId, count, isInUse, listRow } from "./dom.js";
import { noteFinding } from "./health.js";
import { keepStanding, newsSoFar, noteNews, track } from "./standing.js";
import { noticesOf, verdictRow } from "./verdicts.js";

const [SAFE_KEPT, OTHERS_KEPT, PAGE] = [100, 3000, 1000];
/** How far back the list starts, and how far behind it may fall without skipping. */
const [RECENT_POSITIONS, MOST_BEHIND] = [1000, 200_000];
/** Of more new verdicts than this, the safe ones are sampled. */
const ALL_SHOWN = 20;

let othersKept = OTHERS_KEPT;

const isNotice = (entry) => !entry.result || entry.settles;
const placeOf = (entry) => entry.stands_at ?? entry.position;

const row = (entry, asOf) => (entry.settles ? verdictRow(entry) : track(verdictRow(entry), entry, asOf));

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
      // A notice in the gap may be about a change from before it, so the search has no start.
      const asOf = newsSoFar();
      const { found, next } = await search({ until, cursor, result: "unsafe,unknown", limit: PAGE });
      const all = found.flatMap((it) => [...noticesOf(it).reverse(), it]);
      const within = all.filter((it) => from <= it.position && it.position <= until).sort((a, b) => b.position - a.position);
      const note = `From ${span}, safe verdicts aren't listed`;
      const last = next ? gapRow(from, until, next) : listRow(badge("gap", "doubt"), note, "");
      item.replaceWith(...within.map((it) => row(it, asOf)), last);
    } catch (error) {
      const what = button.querySelector(".what");
      what.title = what.textContent = `From ${span}, nothing is listed: ${error.message}`;
    } finally {
      button.disabled = false;
    }
  };
  const more = () => {
    othersKept += PAGE;
    fill();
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

/** `latestStatus` returns the same object until there is a newer one. */
export function startFeed(latestStatus) {
  const [list, problems] = [byId("feed"), {}];
  const complain = (topic, text) => {
    problems[topic] = text;
    const all = Object.values(problems).filter(Boolean).join(" ");
    if (byId("feed-problem").textContent !== all) byId("feed-problem").textContent = all;
  };
  byId("hide-safe").onchange = (event) => list.classList.toggle("hide-safe", event.target.checked);
  let [through, noticesSeen, turnedDown, used, missed] = [null, 0, 0, null, null];
  const advance = async (status) => {
    const { stored, retained_from } = status;
    const shown = through ?? retained_from;
    const behind = through === null ? RECENT_POSITIONS : MOST_BEHIND;
    const from = Math.max(shown + 1, stored - behind, retained_from + 1);
    const span = (from, until, safe_per_second) => (from > until ? [] : get("watch", { from, until, safe_per_second }, 10_000));
    const asOf = newsSoFar();
    // A notice may yet come at the last position shown, so that is asked for again.
    const again = await span(Math.max(shown, retained_from + 1), Math.min(shown, stored), 0);
    const entries = [...again, ...(await span(from, stored, stored - shown > ALL_SHOWN ? 5 : null))];
    if (stored < shown) return;
    const noticesAt = (position) => entries.filter((it) => isNotice(it) && placeOf(it) === position);
    const fresh = [...noticesAt(shown).slice(noticesSeen), ...entries.filter((it) => placeOf(it) > shown)];
    [through, noticesSeen] = [stored, noticesAt(stored).length];
    const gap = from > shown + 1 && gapRow(shown + 1, from - 1);
    if (gap) list.prepend(gap);
    // The row of a change that was owed is redrawn. An alarm gets a new one too, since that may be far down by now.
    for (const entry of fresh.filter((it) => !it.settles || it.result === "unsafe")) list.prepend(row(entry, asOf));
    trim(list);
    if (gap || fresh.some(isNotice)) noteNews();
    if (fresh.some((it) => it.violations?.length)) noteFinding();
    if (gap) await gap.fill();
  };
  const attempt = (topic, lack, work) =>
    work.then(() => complain(topic, ""), (error) => complain(topic, `${lack}: ${error.message}.`));
  keep(100, async () => {
    const status = latestStatus();
    byId("feed-paused").hidden = !isInUse(list);
    const isKnown = status && !document.body.classList.contains("out-of-date");
    list.dataset.empty = isKnown && !status.position ? "No verdict yet." : "Not known.";
    if (status === used) return;
    // While the list doesn't follow the cluster, notices go unheard.
    if (isInUse(list)) {
      if (status !== missed) noteNews();
      missed = status;
      return;
    }
    used = status;
    await attempt("watch", "Out of date, since new verdicts couldn't be fetched", advance(status));
    if (problems.watch) noteNews();
    const adding = addTurnedDown(list, turnedDown, through ?? 0).then((last) => (turnedDown = last));
    await attempt("turned down", "Turned-down changes aren't listed", adding);
  });
  keepStanding(list, latestStatus, {
    redraw: (item, entry, asOf) => item.replaceWith(row(entry, asOf)),
    onProblem: (text) => complain("standing", text),
  });
}
