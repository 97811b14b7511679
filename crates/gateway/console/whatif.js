// The form that asks what some failures would do.

import { get } from "./api.js";
import { badge, byId, count, fieldsOf, listRow, words } from "./dom.js";
import { BLIND, UNMODELLED } from "./health.js";
import { showHeading, showWitnesses } from "./panel.js";
import { show } from "./address.js";

const MOST_LISTED = 200;
const PATIENCE_MS = 600_000;
const TONES = { survives: "good", unknown: "doubt" };

const toneOf = ({ outcome }) => [words(outcome), TONES[outcome] ?? "bad"];

function nameOf({ link, switch: name, switches }) {
  if (link) return `link ${link[0]} ${link[1]} to ${link[2]} ${link[3]}`;
  return name === undefined ? `draining ${switches.join(", ")}` : `switch ${name}`;
}

const harmOf = ({ blast, loses_packets }) =>
  blast ? `prefixes: ${count(blast.prefixes)}, entries: ${count(blast.entries)}` : loses_packets ? "loses packets for a while" : "";

function showConsequence(it) {
  // An answer can't be had again, so no address names it.
  show("whatif", {});
  showHeading(`What if: ${nameOf(it.fails)}`, toneOf(it), [
    ["Harm", harmOf(it)],
    ["Not sure", it.reason],
    ["Path", it.witness && "This one delivers the packet today."],
  ]);
  showWitnesses(it.witness ? [{ ...it.witness, name: "today" }] : [], null);
}

export function startWhatIf() {
  const [form, list, note] = [byId("whatif"), byId("consequences"), byId("whatif-note")];
  let asked = 0;
  form.onsubmit = async (event) => {
    event.preventDefault();
    const [{ each, drain }, own] = [fieldsOf(form), ++asked];
    list.replaceChildren();
    note.textContent = "Trying the failures.";
    const query = { ...(drain ? { drain } : { each }), limit: MOST_LISTED + 1 };
    const lines = await get("whatif", query, PATIENCE_MS).catch((error) => ({ error }));
    if (own !== asked) return;
    if (lines.error) return (note.textContent = lines.error.message);
    const all = lines.filter((it) => it.fails);
    const row = (it) => listRow(badge(...toneOf(it)), nameOf(it.fails), harmOf(it), () => showConsequence(it));
    list.replaceChildren(...all.slice(0, MOST_LISTED).map(row));
    const gaps = lines.filter((it) => it.incomplete).map((it) => (it.blind_spots ? BLIND : UNMODELLED));
    const listed = all.length > MOST_LISTED ? `The ${MOST_LISTED} most harmful.` : `${count(all.length)} tried.`;
    note.textContent = listed + (gaps.length ? ` There may be more harm, since ${gaps.join(", and ")}.` : "");
  };
}
