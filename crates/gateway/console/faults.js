// The open faults, as the cluster tracks them. Asking for them waits for no audit.

import { onShow, pin, show } from "./address.js";
import { get, keep, search, sleep } from "./api.js";
import { badge, byId, count, html, isInUse, listRow, localTime, words } from "./dom.js";
import { BLIND, UNMODELLED, notePaging, whyFaultsAreUnknown } from "./health.js";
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
    gap.audited_at !== undefined ? `the changes since position ${count(gap.audited_at)} haven't been audited`
    : gap.unaudited ? "the base hasn't been audited yet"
    : gap.verdicts_owed ? "verdicts are owed"
    : gap.blind_spots ? BLIND
    : gap.unmodelled_switches ? UNMODELLED : "some destinations weren't looked at";
  return lines.filter((line) => line.incomplete).map(why);
}

const listOf = (reasons) => [...new Set(reasons)].join(", and ");

/** Whether the cluster says that its tracking of faults is behind. */
const isBehind = (lines) => lines.some((it) => it.incomplete && it.unaudited);

function row({ id, kind, expected, pages, opened, cause }) {
  const label = badge(words(kind), expected && !pages ? "doubt" : "bad");
  return listRow(label, pages ? `Paging: ${cause}` : cause, opened.unix_ms ? age(opened.unix_ms) : "", () => show("fault", { id, at: opened.position }));
}

function when({ position, or_before, unsure, unix_ms, meta, ...change }) {
  const at = `at position ${count(position)}`;
  const by = change.switch ? `by ${change.switch} seq ${change.seq}` : "by an edit";
  const step = position === 0 ? "in the base" : or_before ? `${at} or before` : `${by} ${at}`;
  return `${localTime(unix_ms)}, ${unsure ? "perhaps " : ""}${step} ${meta ?? ""}`;
}

function linkTo({ id, opened }) {
  const button = html("button", { id: "came-back" }, when(opened));
  button.onclick = () => show("fault", { id, at: opened.position });
  return button;
}

function heading({ id, cause, opened, cleared, blast, waiver, expected, pages, beyond_audit }, state, next, doubt) {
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
    ["Not sure", doubt],
    ["Paging", pages && state[1] === "bad" && "yes"],
    ["Audit", beyond_audit && "An audit doesn't list this outage, so no time is kept for its end. It leaves the list once it is mended, expected or waived."],
    ["Came back", next && linkTo(next)],
    ["Blast radius", radius?.join(", ")],
    ["Waiver", waiver],
  ]);
}

/** Every time that a fault has been open, the latest first. In this order, one that clears meanwhile isn't missed. */
async function livesOf(id) {
  const lines = [];
  for (const cleared of [false, true]) lines.push(...(await get("faults", { quick: true, cleared, id }, 8000)));
  const isUnaudited = lines.some((it) => it.incomplete && (it.unaudited || it.verdicts_owed || it.too_complex));
  return { lives: lines.filter((it) => it.id), gaps: listOf(gapsIn(lines)), isUnaudited };
}

/**
 * The badge, and any doubt about it. The cluster's word holds unless it says that it hasn't looked: blind spots
 * and unmodelled rules, which may be anywhere, are only mentioned. `unsure` is about the date and the blame.
 */
function stateOf(fault, { gaps, isUnaudited }, last) {
  if (fault && !fault.cleared) {
    return isUnaudited ? [["last seen open", "bad"], `It may have cleared, since ${gaps}.`] : [["open", "bad"]];
  }
  const doubt = gaps && `It may stand, since ${gaps}.`;
  if (isUnaudited || !(fault || last.beyond_audit)) return [["can't tell", "doubt"], doubt];
  return [fault ? ["cleared", "good"] : ["no longer listed", "doubt"], doubt];
}

/** An audit may move an opening back, so a life is named by any position in it. */
const stoodAt = (at) => (it) => it.opened.position <= at && !(it.cleared?.position <= at);

/**
 * A fault that has cleared keeps its packet, but no paths. The verdict that opened it has them if it chose the same packet.
 * Otherwise the packet is traced on that verdict's cut, for a path that ends by the rule which the fault blames.
 */
async function witnessOf(fault) {
  const { position, switch: name } = fault.opened;
  if (fault.paths.length) return fault;
  const { found } = name ? await search({ from: position, until: position, switch: name }) : { found: [] };
  const all = found.flatMap((it) => [...(it.violations ?? []), ...(it.suspected ?? [])]);
  const alike = all.filter((it) => it.kind === fault.kind && it.intent === fault.intent && it.paths.length);
  const own = alike.find((it) => it.header.dst === fault.header.dst);
  if (own) return own;
  const isBlamed = (hop) => fault.blame === `${hop.switch} ${hop.rule ?? "has no route"}`;
  for (const start of [...alike.slice(0, 1).map((it) => it.paths[0].hops[0]), ...(name ? [{ switch: name }] : [])]) {
    const [{ paths }] = await get("trace", { switch: start.switch, port: start.in, ...fault.header, position });
    const path = paths.find((it) => it.end !== "delivered" && it.hops.some(isBlamed));
    if (path) return { ...fault, paths: [path] };
  }
  return fault;
}

const withoutSeqs = (key, value) => (key === "seq" ? undefined : value);

/** Shows the life of a fault that holds position `at`. If that is open, it follows the fault on into later ones. */
onShow("fault", async ({ id, at }, isWanted) => {
  let [last, follows, drawn, drawnPaths] = [null, at === undefined, "", ""];
  while (isWanted()) {
    const answer = await livesOf(id).catch((error) => {
      if (!last) throw error;
      return { problem: error.message };
    });
    const { lives, gaps } = answer;
    const fault = follows ? lives?.[0] : lives?.find(stoodAt(Number(at)));
    if (!isWanted()) return;
    if (!fault && !last) {
      const since = at === undefined ? "" : ` from position ${at}`;
      throw new Error(`No fault ${id}${since} is open, or among the last that cleared.${gaps ? ` It may be, since ${gaps}.` : ""}`);
    }
    const [state, doubt] = lives ? stateOf(fault, answer, last) : [["out of date", "doubt"], answer.problem];
    const next = fault && lives[0].opened.position > fault.opened.position && lives[0];
    // Drawing the same text again would undo a selection in it.
    const drawing = JSON.stringify([fault, state, doubt, next && next.opened]);
    const shown = fault && [fault.opened.position, fault.header, fault.addresses, fault.blame, fault.paths];
    const paths = JSON.stringify(shown, withoutSeqs);
    const isNewLife = fault && fault.opened.position !== last?.opened.position;
    const isDue = isNewLife || (fault?.paths.length && paths !== drawnPaths);
    const witnesses = isDue && [await witnessOf(fault).catch((error) => ({ ...fault, problem: error.message }))];
    if (!isWanted()) return;
    if (drawing !== drawn) heading(fault ?? last, state, next, doubt);
    if (isNewLife) pin("fault", { id, at: fault.opened.position });
    if (witnesses) showWitnesses(witnesses, fault.cleared && { position: fault.opened.position }, !last);
    [last, drawn, drawnPaths] = [fault ?? last, drawing, witnesses ? paths : drawnPaths];
    follows ||= !last.cleared;
    do await sleep(REFRESH_MS);
    while (document.hidden);
  }
});

export function startFaults(latestStatus) {
  const [list, note] = [byId("faults"), byId("faults-note")];
  let [limit, lines, problem, listed, askedMs] = [PAGE, null, "", "", 0];
  const isFault = (line) => !line.incomplete;
  const drawn = () => JSON.stringify([limit, lines.filter(isFault).map((it) => [it.id, it.opened.position, it.pages])]);
  const annotate = async () => {
    if (!lines) return;
    const gaps = listOf([...whyFaultsAreUnknown(latestStatus(), askedMs), ...gapsIn(lines)]);
    const hasSome = lines.some(isFault);
    note.textContent = [
      problem && `Out of date: ${problem}.`,
      !hasSome && latestStatus()?.open_faults && "Asking again, since the cluster counts some.",
      gaps && `There may be ${hasSome ? "more" : "some"}, since ${gaps}.`,
      hasSome && isBehind(lines) && "Some of these may have cleared.",
      listed !== drawn() && "Paused while in use, and out of date.",
    ].filter(Boolean).join(" ");
    list.dataset.empty = note.textContent || hasSome ? "" : "None.";
    notePaging(lines.filter((it) => it.pages).length);
  };
  const refresh = async (isAsked) => {
    [askedMs, lines, problem] = [performance.now(), await get("faults", { quick: true, limit: limit + 1 }), ""];
    if (isAsked || !isInUse(list)) {
      const faults = lines.filter(isFault);
      const focused = [...list.children].findIndex((it) => it.contains(document.activeElement));
      list.replaceChildren(...faults.slice(0, limit).map(row));
      list.children[focused]?.firstChild.focus({ preventScroll: true });
      if (faults.length > limit) list.append(listRow(badge("more", "doubt"), "List narrower ones", "", more));
      listed = drawn();
    }
    await annotate();
  };
  const complain = (error) => {
    [lines, problem] = [lines ?? [], error.message];
    listed ||= drawn();
  };
  const more = () => {
    limit += PAGE;
    refresh(true).catch(complain);
  };
  keep(REFRESH_MS, refresh, complain);
  keep(250, annotate);
  addEventListener("finding", annotate);
}
