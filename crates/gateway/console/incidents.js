// The incidents, the gravest first. They come with the status, so they wait for no audit.

import { onShow, show } from "./address.js";
import { get, keep } from "./api.js";
import { badge, byId, count, html, isInUse, listRow, localTime } from "./dom.js";
import { showHeading, showWitnesses } from "./panel.js";

const toneOf = (it) => (it.expected ? ["expected", "doubt"] : [it.pages ? "paging" : "incident", "bad"]);

const since = ({ position, or_before, unix_ms }) => (position === 0 ? "the base" : localTime(unix_ms) + (or_before ? " or before" : ""));

function reach({ cut_off_count, prefixes, entries, fault_count }) {
  const counts = { switches: cut_off_count > 1 ? cut_off_count : null, prefixes, entries, faults: fault_count };
  return Object.entries(counts).filter((it) => it[1] !== null).map(([what, number]) => `${what}: ${count(number)}`).join(", ");
}

const row = (it) => listRow(badge(...toneOf(it)), `${it.summary} (${reach(it)})`, `since ${since(it.since)}`, () => show("incident", { id: it.id }));

const andMore = (listed, all) => (all > listed.length ? ` and ${count(all - listed.length)} more` : "");

function linkTo(id) {
  const button = html("button", {}, id);
  button.onclick = () => show("fault", { id });
  return button;
}

onShow("incident", async ({ id }, isWanted) => {
  const it = (await get("incidents")).find((line) => line.id === id);
  if (!isWanted()) return;
  if (!it) throw new Error(`No incident ${id} is open.`);
  showHeading(it.summary, toneOf(it), [
    ["Id", id],
    ["Since", since(it.since)],
    ["Touches", reach(it)],
    ["Labels", Object.entries(it.labels).map((pair) => pair.join(" ")).join(", ")],
    ["Cut off", it.cut_off.join(", ") + andMore(it.cut_off, it.cut_off_count)],
    ["Faults", it.faults.length && html("span", {}, ...it.faults.map(linkTo), andMore(it.faults, it.fault_count))],
  ]);
  showWitnesses([], null);
});

export function startIncidents(latestStatus) {
  const list = byId("incidents");
  let [all, drawn] = [null, ""];
  const listAll = async () => (all = (await get("incidents")).filter((it) => it.id));
  keep(500, async () => {
    const status = latestStatus();
    if (!status) return;
    const { incidents: first, incident_count: total, faults_may_be_missing } = status;
    if (all && all.length !== total) all = null;
    list.dataset.empty = total === null ? "Not known." : faults_may_be_missing || status.blind_spots.length ? "None is known." : "None.";
    const shown = all ?? first;
    if (JSON.stringify([shown, total]) === drawn || isInUse(list) && shown !== all) return;
    drawn = JSON.stringify([shown, total]);
    list.replaceChildren(...shown.map(row));
    if (total > shown.length) list.append(listRow(badge("more", "doubt"), `List all ${count(total)}`, "", listAll));
  });
  keep(5000, async () => all && listAll());
}
