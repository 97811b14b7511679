// The open faults, as the cluster tracks them. Asking for them starts no audit.

import { onShow, show } from "./address.js";
import { get, keep, sleep } from "./api.js";
import { badge, byId, count, listRow, words } from "./dom.js";
import { showHeading, showWitnesses } from "./panel.js";

const PAGE = 500;
const REFRESH_MS = 2000;

function age(unixMs) {
  const seconds = Math.max(0, (Date.now() - unixMs) / 1000);
  const units = [[86400, "d"], [3600, "h"], [60, "min"]];
  const [size, unit] = units.find(([size]) => seconds >= size) ?? [1, "s"];
  return `${Math.floor(seconds / size)} ${unit}`;
}

function gapsIn(lines) {
  const why = (gap) =>
    gap.blind_spots ? "the tables of some switches aren't known"
    : gap.unmodelled_switches ? "some rules are unmodelled" : "some destinations weren't looked at";
  return lines.filter((line) => line.incomplete).map(why).join(", and ");
}

function row({ id, kind, expected, opened, cause }) {
  const label = badge(words(kind), expected ? "doubt" : "bad");
  return listRow(label, cause, opened?.unix_ms ? age(opened.unix_ms) : "", () => show("fault", { id }));
}

function when({ position, or_before, unsure, unix_ms, meta, ...change }) {
  const at = `at position ${count(position)}`;
  const by = change.switch ? `by ${change.switch} seq ${change.seq}` : "by an edit";
  const step = position === 0 ? "in the base" : or_before ? `${at} or before` : `${by} ${at}`;
  return `${new Date(unix_ms).toLocaleString()}, ${unsure ? "perhaps " : ""}${step} ${meta ?? ""}`;
}

function heading({ id, cause, opened, cleared, blast, waiver, expected }, state) {
  const { switch: name, seq, unsure } = opened;
  const radius = blast && [
    `prefixes: ${count(blast.prefixes)}`,
    `entries cut off: ${count(blast.cut_off)}`,
    `entries that keep a path: ${count(blast.entries - blast.cut_off)}`,
  ];
  showHeading(name && !unsure ? `${cause}, since ${name} seq ${seq}` : cause, state, [
    ["Id", id],
    ["Opened", when(opened) + (expected ? ", as expected" : "")],
    ["Cleared", cleared && when(cleared)],
    ["Blast radius", radius?.join(", ")],
    ["Waiver", waiver],
  ]);
}

/** Follows one fault for as long as the panel shows it. */
onShow("fault", async ({ id }, isWanted) => {
  const find = async (cleared) => (await get("faults", { quick: true, cleared, id }, 8000)).find((it) => it.id);
  let [last, drawn] = [null, ""];
  while (isWanted()) {
    const fault = await find(false).then((open) => open ?? find(true)).catch((error) => {
      if (!last) throw error;
      return { ...last, isOld: true };
    });
    if (!isWanted()) return;
    if (!fault && !last) throw new Error(`No fault ${id} is open, or among the last that cleared.`);
    const isOpen = fault && !fault.cleared;
    const state = fault?.isOld ? ["out of date", "doubt"] : isOpen ? ["open", "bad"] : ["cleared", "good"];
    // Drawing the same text again would undo a selection in it.
    const drawing = JSON.stringify([fault, state]);
    if (drawing !== drawn) heading(fault ?? last, state);
    if (!last) showWitnesses([fault]);
    [last, drawn] = [fault ?? last, drawing];
    do await sleep(REFRESH_MS);
    while (document.hidden);
  }
});

export function startFaults() {
  const [list, note] = [byId("faults"), byId("faults-note")];
  let limit = PAGE;
  const refresh = async (isAsked) => {
    const lines = await get("faults", { quick: true, limit: limit + 1 });
    const faults = lines.filter((line) => !line.incomplete);
    const isWhole = faults.length === lines.length;
    note.textContent = isWhole ? "" : `There may be more, since ${gapsIn(lines)}.`;
    list.dataset.empty = isWhole ? "None." : "";
    if (!isAsked && list.matches(":hover, :has(:focus-visible)")) return;
    list.replaceChildren(...faults.slice(0, limit).map(row));
    if (faults.length > limit) list.append(listRow(badge("more", "doubt"), "List narrower ones", "", more));
  };
  const complain = (error) => (note.textContent = `Out of date: ${error.message}`);
  const more = () => {
    limit += PAGE;
    refresh(true).catch(complain);
  };
  keep(REFRESH_MS, refresh, complain);
}
