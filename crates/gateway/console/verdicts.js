// A verdict or a late finding, as a row of a list and in the panel.

import { onShow, show } from "./address.js";
import { get, search } from "./api.js";
import { badge, count, html, listRow, localTime, words } from "./dom.js";
import { showHeading, showWitnesses } from "./panel.js";

function label(entry) {
  if (entry.audit) return ["touches a fault", entry.expected ? "doubt" : "bad"];
  if (entry.late) return ["late finding", entry.expected ? "doubt" : "bad"];
  if (entry.withdrawn) return entry.expired ? ["expired", "doubt"] : ["withdrawn", "good"];
  if (entry.turned_down) return ["turned down", "bad"];
  if (entry.unchecked && (entry.result !== "unsafe" || entry.expected)) return ["unchecked", "doubt"];
  if (entry.expected) return ["expected", "doubt"];
  return [entry.result, { safe: "good", unsafe: "bad" }[entry.result] ?? "doubt"];
}

const nameOf = (entry) => (entry.switch ? `${entry.switch} seq ${entry.seq}` : "An edit");

/** One change may have notices of several sorts at one position. */
const sortOf = (entry) => (entry.result ? undefined : entry.late ? "late" : entry.withdrawn ? "withdrawn" : "unchecked");

const witnessesOf = (entry) => [
  ...(entry.violations ?? []),
  ...(entry.suspected ?? []).map((it) => ({ ...it, suspected: true })),
];

export function verdictRow(entry, note = count(entry.position)) {
  const kinds = [...new Set(witnessesOf(entry).map((it) => words(it.kind)))].join(", ");
  const what = [nameOf(entry), entry.reason && words(entry.reason), kinds].filter(Boolean).join(": ");
  const [word, tone] = label(entry);
  const { position, turned_down, time, seq } = entry;
  const at = turned_down ? { turned_down, time } : { position };
  const choose = () => show(entry.result ? "verdict" : "notice", { ...at, switch: entry.switch, seq, sort: sortOf(entry) });
  const item = listRow(badge(word, tone), what, note, choose);
  item.classList.toggle("safe", word === "safe");
  return item;
}

/** A change that a search has found, and then its late findings. */
export function foundRows(entry, note) {
  const late = (entry.late_findings ?? []).map((it) => ({ ...it, late: true, switch: entry.switch, seq: entry.seq }));
  return [entry, ...late].map((it) => verdictRow(it, note));
}

function showEntry(entry) {
  if (!entry) throw new Error("The cluster doesn't have this, or no longer does.");
  const { position, turned_down, left_out } = entry;
  const listed = [...(entry.edits ?? []), ...(entry.ops ?? [])].map((it) => JSON.stringify(it));
  const title = turned_down ? nameOf(entry) : `${nameOf(entry)} at position ${count(position)}`;
  showHeading(title, label(entry), [
    ["Time", entry.time && `${localTime(entry.time)} (${entry.time})`],
    ["Sender", entry.sender],
    ["Result", (turned_down || entry.unchecked) && entry.result],
    ["Reason", [entry.reason && words(entry.reason), entry.detail].filter(Boolean).join(": ")],
    [entry.expired ? "Neither shown nor ruled out" : "Withdrawn", entry.withdrawn?.map(words).join(", ")],
    ["Cause", entry.audit && "The change couldn't be judged in its place, so the fault may have another cause."],
    ["Late findings", entry.late_findings?.map((it) => `at position ${count(it.position)}`).join(", ")],
    ["Meta", "meta" in entry && JSON.stringify(entry.meta)],
    ["Intents", entry.sets_intents && "replaced"],
    ["Operations", listed.length && html("pre", {}, listed.join("\n"))],
    ["Left out", left_out && `${count(left_out)} operations or witnesses`],
  ]);
  showWitnesses(witnessesOf(entry), entry.result && !turned_down ? position : null);
}

const isOf = (fields) => (entry) => !fields.seq || (entry.switch === fields.switch && `${entry.seq}` === fields.seq);

onShow("verdict", async (fields, isWanted) => {
  const [at, turned_down] = [fields.turned_down ?? fields.position, "turned_down" in fields];
  const { found } = await search({ from: at, until: at, switch: fields.switch, turned_down, limit: 10_000 });
  if (fields.time && found.some((it) => it.time !== fields.time)) {
    throw new Error("This link names a turned-down change, which a restore has since lost.");
  }
  if (isWanted()) showEntry(found.find(isOf(fields)));
});

onShow("notice", async (fields, isWanted) => {
  const query = { from: fields.position, until: fields.position, safe_per_second: 0 };
  const entries = await get("watch", query, 5000);
  if (isWanted()) showEntry(entries.filter((it) => !it.result && (fields.sort ?? sortOf(it)) === sortOf(it)).findLast(isOf(fields)));
});
