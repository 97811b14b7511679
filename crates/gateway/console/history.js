// The form that searches the history.

import { search } from "./api.js";
import { asPlace, badge, byId, count, exactTime, fieldsOf, listRow } from "./dom.js";
import { review } from "./standing.js";
import { foundRows } from "./verdicts.js";

const PAGE = 200;

/** The first is the change's own, which knows the others. */
function rowsOf(entry) {
  const [item, ...notices] = foundRows(entry, entry.time ? exactTime(entry.time) : "");
  return [Object.assign(item, { notices }), ...notices];
}

function redraw(item, entry) {
  item.notices.forEach((it) => it.remove());
  item.replaceWith(...rowsOf(entry));
}

/** Returns what the feed calls with its notices. */
export function startHistory(latestStatus) {
  const [form, list, note] = [byId("history"), byId("found"), byId("found-note")];
  let [searches, listed, unjudged, noticedMeanwhile] = [0, 0, "", null];
  const heed = (names) => review(list, names, redraw).catch(() => {});
  const addPage = async (query, isAsked, own) => {
    note.textContent = `Searching.${unjudged}`;
    noticedMeanwhile = new Set();
    const page = await search(query).catch((error) => ({ error }));
    if (own !== searches) return;
    const noticed = noticedMeanwhile;
    noticedMeanwhile = null;
    if (page.error) return (note.textContent = page.error.message);
    list.querySelector(".more")?.remove();
    const found = page.found.filter(isAsked);
    listed += found.length;
    list.append(...found.flatMap(rowsOf));
    heed(noticed);
    const start = page.retained_from ? ` The history starts at position ${count(page.retained_from)}.` : "";
    note.textContent = `${count(listed)} found${page.next ? " so far" : ""}.${start}${unjudged}`;
    if (!page.next) return;
    const more = () => addPage({ ...query, cursor: page.next }, isAsked, ++searches);
    list.appendChild(listRow(badge("more", "doubt"), "List earlier ones", "", more)).className = "more";
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    const query = { ...fieldsOf(form), limit: PAGE };
    const span = { from: 0, until: Infinity };
    if (query.result === "turned_down") Object.assign(query, { result: "", turned_down: true });
    for (const bound of ["from", "until"]) {
      query[bound] = asPlace(query[bound], bound === "until");
      // The API numbers turned-down changes by themselves, and takes no times that are yet to come.
      if (query.turned_down && /^\d+$/.test(query[bound])) [span[bound], query[bound]] = [Number(query[bound]), ""];
    }
    if (query.until.endsWith("Z") && new Date(query.until) > Date.now()) query.until = "";
    // A search by result waits for every verdict in its span, and none comes while the cluster isn't ready.
    const { ready, stored, position } = latestStatus() ?? {};
    const wouldWait = query.result && !ready && stored < position;
    unjudged = wouldWait ? ` Changes after position ${count(stored)} have no verdict yet.` : "";
    if (wouldWait && /^\d*$/.test(query.until)) query.until = Math.min(stored, query.until || Infinity);
    list.replaceChildren();
    listed = 0;
    addPage(query, (it) => span.from <= it.position && it.position <= span.until, ++searches);
  };
  return (names, hasSkipped) => {
    names.forEach((it) => noticedMeanwhile?.add(it));
    if (hasSkipped && listed) note.textContent = "Out of date: there may be late findings since. Search again.";
    if (names.size) heed(names);
  };
}
