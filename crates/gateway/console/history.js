// The form that searches the history.

import { search } from "./api.js";
import { asPlace, badge, byId, count, exactTime, fieldsOf, listRow } from "./dom.js";
import { foundRows } from "./verdicts.js";

const PAGE = 200;

export function startHistory() {
  const [form, list, note] = [byId("history"), byId("found"), byId("found-note")];
  let [searches, listed] = [0, 0];
  const addPage = async (query, isAsked, own) => {
    note.textContent = "Searching.";
    const page = await search(query).catch((error) => ({ error }));
    if (own !== searches) return;
    if (page.error) return (note.textContent = page.error.message);
    const when = (entry) => (entry.time ? exactTime(entry.time) : "");
    list.querySelector(".more")?.remove();
    const found = page.found.filter(isAsked);
    listed += found.length;
    list.append(...found.flatMap((entry) => foundRows(entry, when(entry))));
    const start = page.retained_from ? ` The history starts at position ${count(page.retained_from)}.` : "";
    note.textContent = `${count(listed)} found${page.next ? " so far" : ""}.${start}`;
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
    list.replaceChildren();
    listed = 0;
    addPage(query, (it) => span.from <= it.position && it.position <= span.until, ++searches);
  };
}
