// A verdict or a late finding, as a row of a list and in the panel.

import { onShow, show } from "./address.js";
import { get, search, sleep } from "./api.js";
import { badge, count, exactTime, html, listRow, words } from "./dom.js";
import { showHeading, showWitnesses } from "./panel.js";

const REFRESH_MS = 2000;
const GONE = "The cluster doesn't have this, or no longer does.";
const TONES = { safe: "good", expected: "doubt", unknown: "doubt", unsafe: "bad" };

/** A line of the history has the cluster's word on its verdict and all its notices. One of a watch is only a verdict. */
function standingOf({ standing, result, expected, unchecked }) {
  const isAlarm = result === "unsafe" && !expected;
  return standing ?? (isAlarm ? "unsafe" : unchecked ? "unknown" : expected ? "expected" : result);
}

function label(entry) {
  if (entry.audit) return ["touches a fault", entry.expected ? "doubt" : "bad"];
  if (entry.late) return ["late finding", entry.expected ? "doubt" : "bad"];
  if (entry.withdrawn) return entry.expired ? ["expired", "doubt"] : ["withdrawn", "good"];
  if (!entry.result) return ["notice", "doubt"];
  if (entry.turned_down) return ["turned down", "bad"];
  const standing = standingOf(entry);
  if (entry.settles) return [`settled: ${standing}`, TONES[standing]];
  if (entry.reason === "owed" && standing === "unknown") return ["owed", "doubt"];
  const word = standing === entry.result ? standing : { unsafe: "unsafe later", unknown: "unchecked" }[standing];
  return [word ?? standing, TONES[standing]];
}

function nameOf(entry) {
  if (entry.switch) return `${entry.switch}${entry.seq ? ` seq ${entry.seq}` : ""}`;
  if (!entry.result) return entry.edit ? `The change at position ${count(entry.edit)}` : "A change";
  return entry.sets_intents || entry.detail === "new intents" ? "New intents" : "An edit";
}

/** What an `unchecked` notice says. */
const lackOf = ({ result, unchecked, others }) =>
  !result && unchecked && `${others ? `it and ${count(others)} more ` : ""}couldn't be judged in full`;

/** One change may have notices of several sorts at one position. */
const sortOf = (entry) => (entry.result ? undefined : entry.late ? "late" : entry.withdrawn ? "withdrawn" : "unchecked");

const witnessesOf = (entry) => [
  ...(entry.violations ?? []),
  ...(entry.suspected ?? []).map((it) => ({ ...it, suspected: true })),
];

function open(entry) {
  const { position, turned_down, time, seq } = entry;
  const at = turned_down ? { turned_down, time } : { position };
  show(entry.result ? "verdict" : "notice", { ...at, switch: entry.switch, seq, sort: sortOf(entry) });
}

export function verdictRow(entry, note = count(entry.position)) {
  const kinds = [...new Set(witnessesOf(entry).map((it) => words(it.kind)))].join(", ");
  const what = [nameOf(entry), entry.reason && words(entry.reason), kinds, lackOf(entry)].filter(Boolean).join(": ");
  const [word, tone] = label(entry);
  const item = listRow(badge(word, tone), what, note, () => open(entry));
  item.classList.toggle("safe", word === "safe");
  item.dataset.position = entry.stands_at ?? entry.position;
  return item;
}

/** A found change's late findings and other notices, as a watch has them. */
export function noticesOf({ late_findings = [], notices = [], switch: name, seq, position }) {
  const all = [...late_findings.map((it) => ({ ...it, late: true })), ...notices];
  return all.map((it) => ({ ...it, switch: name, seq, edit: name ? undefined : position }));
}

/** A change that a search has found, and then its notices. */
export const foundRows = (entry, note) => [entry, ...noticesOf(entry)].map((it) => verdictRow(it, note));

function noticeLinks(entry) {
  const link = (notice) => {
    const button = html("button", {}, `${label(notice)[0]}, at position ${count(notice.position)}`);
    button.onclick = () => open(notice);
    return button;
  };
  const links = noticesOf(entry).map(link);
  return links.length && html("span", { id: "notices", class: "controls" }, ...links);
}

function titleOf(entry) {
  const where = entry.turned_down ? ", judged on position" : entry.result ? " at position" : ", told at position";
  return `${nameOf(entry)}${where} ${count(entry.position)}`;
}

/** The fields of a trace of the very state that had the entry's witnesses. */
function stateOf({ turned_down, late, audit, position, late_index }) {
  return turned_down ? { turned_down } : late && !audit ? { late_finding: position, late_index } : { position };
}

/** `problem` is why the cluster couldn't be asked for it again. */
function showFacts(entry, problem) {
  const { left_out } = entry;
  const listed = [...(entry.edits ?? []), ...(entry.ops ?? [])].map((it) => JSON.stringify(it));
  const [word, tone] = problem && label(entry)[1] === "good" ? ["unconfirmed", "doubt"] : label(entry);
  const runs = entry.other_positions?.map((run) => [...new Set(run)].map(count).join(" to "));
  showHeading(titleOf(entry), [word, tone], [
    ["Out of date", problem],
    ["Notice", lackOf(entry)],
    ["The others", runs && `At positions ${runs.join("; ")}`],
    ["Time", entry.time && `${exactTime(entry.time)} (${entry.time})`],
    ["Sender", entry.sender],
    ["Result", word !== entry.result && entry.result],
    ["Reason", [entry.reason && words(entry.reason), entry.detail].filter(Boolean).join(": ")],
    [entry.expired ? "Neither shown nor ruled out" : "Withdrawn", entry.withdrawn?.map(words).join(", ")],
    ["Cause", entry.audit && "The change couldn't be judged in its place, so the fault may have another cause."],
    ["Since then", noticeLinks(entry)],
    ["Meta", "meta" in entry && JSON.stringify(entry.meta)],
    ["Intents", entry.sets_intents && "replaced"],
    ["Operations", listed.length && html("pre", {}, listed.join("\n"))],
    ["Left out", left_out && `${count(left_out)} operations or witnesses`],
  ]);
}

function showEntry(entry) {
  if (!entry) throw new Error(GONE);
  showFacts(entry);
  showWitnesses(witnessesOf(entry), stateOf(entry));
}

const isOf = (fields) => (entry) => !fields.seq || (entry.switch === fields.switch && `${entry.seq}` === fields.seq);

async function findVerdict(fields, patienceMs) {
  const [at, turned_down] = [fields.turned_down ?? fields.position, "turned_down" in fields];
  const { found } = await search({ from: at, until: at, switch: fields.switch, turned_down, limit: 10_000 }, patienceMs);
  if (fields.time && found.some((it) => it.time !== fields.time)) {
    throw new Error("This link names a turned-down change, which a restore has since lost.");
  }
  return found.find(isOf(fields));
}

/** A notice about a recorded change may come at any time. */
onShow("verdict", async (fields, isWanted) => {
  let [shown, problem] = [await findVerdict(fields), ""];
  if (isWanted()) showEntry(shown);
  while (isWanted() && !shown.turned_down) {
    await sleep(REFRESH_MS);
    if (!isWanted() || document.hidden) continue;
    const asked = findVerdict(fields, 8000).then((it) => (it ? [it, ""] : [shown, GONE]));
    const [entry, trouble] = await asked.catch((error) => [shown, error.message]);
    // Drawing the same text again would undo a selection in it.
    if (!isWanted() || JSON.stringify([entry, trouble]) === JSON.stringify([shown, problem])) continue;
    if (entry.result === shown.result && entry.reason === shown.reason) showFacts(entry, trouble);
    else showEntry(entry);
    [shown, problem] = [entry, trouble];
  }
});

onShow("notice", async (fields, isWanted) => {
  const query = { from: fields.position, until: fields.position, safe_per_second: 0 };
  const entries = await get("watch", query, 5000);
  const ofTheSort = entries.filter((it) => !it.result && (fields.sort ?? sortOf(it)) === sortOf(it));
  // A change that a notice only counts among its `others` has no line of its own.
  const notice = ofTheSort.findLast(isOf(fields)) ?? ofTheSort.findLast((it) => it.others);
  if (isWanted()) showEntry(notice && { ...notice, late_index: entries.filter((it) => it.late).indexOf(notice) });
});
