// The form that searches the history.

import { search } from "./api.js";
import { badge, byId, count, fieldsOf, listRow, withZone } from "./dom.js";
import { verdictRow } from "./verdicts.js";

const PAGE = 200;

export function startHistory() {
  const [form, list, note] = [byId("history"), byId("found"), byId("found-note")];
  let searches = 0;
  const addPage = async (query, own) => {
    note.textContent = "Searching.";
    const page = await search(query).catch((error) => ({ error }));
    if (own !== searches) return;
    if (page.error) return (note.textContent = page.error.message);
    const when = (entry) => (entry.time ? new Date(entry.time).toLocaleString() : "");
    list.querySelector(".more")?.remove();
    list.append(...page.found.map((entry) => verdictRow(entry, when(entry))));
    const start = page.retained_from ? ` The history starts at position ${count(page.retained_from)}.` : "";
    note.textContent = `${count(list.children.length)} found${page.next ? " so far" : ""}.${start}`;
    if (!page.next) return;
    const more = () => addPage({ ...query, cursor: page.next }, ++searches);
    list.appendChild(listRow(badge("more", "doubt"), "List earlier ones", "", more)).className = "more";
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    const query = { ...fieldsOf(form), limit: PAGE };
    for (const bound of ["from", "until"]) query[bound] &&= withZone(query[bound]);
    if (query.result === "turned_down") Object.assign(query, { result: "", turned_down: true });
    list.replaceChildren();
    addPage(query, ++searches);
  };
}
