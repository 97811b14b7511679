// Keeps the rows of changes at the standing that the cluster gives them. No notice is read for whom it
// is about: any notice, and any chance of having missed one, has the cluster asked about every row.

import { keep, search, sleep } from "./api.js";
import { badge } from "./dom.js";

const PAGE = 200;
/** A row stays green for this long while the cluster is being asked about it. */
const PATIENCE_MS = 1000;
/** A round of asking is followed by a pause this many times as long, up to `PATIENCE_MS`. */
const PAUSE_FACTOR = 3;

let news = 0;

/** A notice has come, or may have. */
export const noteNews = () => void news++;

/** Take it before fetching the lines that rows are made of. */
export const newsSoFar = () => news;

/** Has the row of a recorded change kept up to date. `asOf` is from `newsSoFar`. */
export const track = (item, entry, asOf) => (entry.result && !entry.turned_down ? Object.assign(item, { entry, asOf }) : item);

const keyOf = (entry) => JSON.stringify([entry.position, entry.switch ?? null, entry.seq ?? null]);

/** A change that is owed is listed as unknown until it is settled. */
const unlisted = (entry) => (entry.reason === "owed" ? { ...entry, result: "safe", reason: undefined, standing: undefined } : entry);

function doubt(items) {
  for (const item of items.filter((it) => it.classList.contains("safe"))) {
    item.classList.replace("safe", "unconfirmed");
    item.querySelector(".badge").replaceWith(badge("unconfirmed", "doubt"));
  }
}

/**
 * The history's lines for those of the rows that aren't plainly safe, and the first position that it still has.
 * Stretches that have no row are skipped.
 */
async function linesOf(items, query) {
  const positions = items.map((it) => it.entry.position);
  const [lines, from] = [new Map(), Math.min(...positions)];
  let [until, cursor] = [Math.max(...positions), null];
  for (;;) {
    const { found, next, retained_from } = await search({ ...query, from, until, cursor, result: "unsafe,unknown", limit: PAGE }, 10_000);
    for (const line of found) lines.set(keyOf(line), line);
    if (!next) return [lines, retained_from ?? 0];
    const reached = found.at(-1)?.position ?? until;
    const below = Math.max(from, ...positions.filter((it) => it <= reached));
    [until, cursor] = below < reached ? [below, null] : [until, next];
  }
}

/**
 * `redraw` gets a row, its line and that line's `asOf`. `query` gives what narrows the search, and
 * `onProblem` gets why the cluster couldn't be asked, or "".
 */
export function keepStanding(list, latestStatus, { redraw, query = () => ({}), onProblem }) {
  keep(100, async () => {
    // A search by result would wait for a verdict that is yet to come.
    const items = [...list.children].filter((it) => it.asOf < news && it.entry.position <= latestStatus()?.stored);
    if (!items.length) return onProblem("");
    const [asOf, startMs] = [news, performance.now()];
    const timer = setTimeout(() => doubt(items), PATIENCE_MS);
    try {
      const [lines, retainedFrom] = await linesOf(items, query());
      for (const item of items.filter((it) => it.isConnected)) {
        const entry = lines.get(keyOf(item.entry)) ?? unlisted(item.entry);
        item.asOf = asOf;
        if (entry.position < retainedFrom) doubt([item]);
        else if (item.classList.contains("unconfirmed") || JSON.stringify(entry) !== JSON.stringify(item.entry)) redraw(item, entry, asOf);
      }
      onProblem("");
    } catch (error) {
      doubt(items);
      onProblem(`The cluster couldn't be asked how these stand now: ${error.message}.`);
      await sleep(PATIENCE_MS);
    } finally {
      clearTimeout(timer);
    }
    await sleep(Math.min(PATIENCE_MS, PAUSE_FACTOR * (performance.now() - startMs)));
  });
}
