// The form that searches the history.

import { get, search } from "./api.js";
import { asPlace, badge, byId, count, exactTime, fieldsOf, listRow } from "./dom.js";
import { keepStanding, newsSoFar, track } from "./standing.js";
import { foundRows } from "./verdicts.js";

const PAGE = 200;

/** The first is the change's own, which knows the others. */
function rowsOf(entry, asOf) {
  const [item, ...notices] = foundRows(entry, entry.time ? exactTime(entry.time) : "");
  return [Object.assign(track(item, entry, asOf), { notices }), ...notices];
}

function redraw(item, entry, asOf) {
  item.notices.forEach((it) => it.remove());
  item.replaceWith(...rowsOf(entry, asOf));
}

/** A search by result waits for every verdict in its span, so this one ends at the last that has been given. */
async function judgedOnly(query, stored) {
  const isTime = !/^\d*$/.test(query.until);
  const until = isTime ? (await get("cut", { position: query.until }))[0].position : Number(query.until || Infinity);
  return { ...query, until: Math.min(stored, until) };
}

export function startHistory(latestStatus) {
  const [form, list, note] = [byId("history"), byId("found"), byId("found-note")];
  let [searches, listed, unjudged, ofSwitch] = [0, 0, "", ""];
  const addPage = async (asking, isAsked, own) => {
    note.textContent = `Searching.${unjudged}`;
    const asOf = newsSoFar();
    const page = await Promise.resolve(asking).then(async (query) => ({ query, ...(await search(query)) })).catch((error) => ({ error }));
    if (own !== searches) return;
    if (page.error) return (note.textContent = page.error.message);
    list.querySelector(".more")?.remove();
    const found = page.found.filter(isAsked);
    listed += found.length;
    list.append(...found.flatMap((it) => rowsOf(it, asOf)));
    const start = page.retained_from ? ` The history starts at position ${count(page.retained_from)}.` : "";
    const owed = page.owed ? ` Verdicts are owed (${count(page.owed)}), and may have that result.` : "";
    note.textContent = `${count(listed)} found${page.next ? " so far" : ""}.${start}${owed}${unjudged}`;
    if (!page.next) return;
    const more = () => addPage({ ...page.query, cursor: page.next }, isAsked, ++searches);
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
    // No verdict comes while the cluster isn't ready.
    const { ready, stored, position } = latestStatus() ?? {};
    const wouldWait = query.result && ready === false;
    unjudged = wouldWait && stored < position ? ` Changes after position ${count(stored)} have no verdict yet.` : "";
    list.replaceChildren();
    [listed, ofSwitch] = [0, query.switch];
    const isAsked = (it) => span.from <= it.position && it.position <= span.until;
    addPage(wouldWait ? judgedOnly(query, stored) : query, isAsked, ++searches);
  };
  const onProblem = (text) => (byId("found-problem").textContent = text);
  keepStanding(list, latestStatus, { redraw, query: () => ({ switch: ofSwitch }), onProblem });
}
