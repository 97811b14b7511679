// The open faults, as the cluster tracks them. Asking for them starts no audit.

import { get, keep } from "./api.js";
import { badge, byId, listRow, words } from "./dom.js";
import { showWitnesses } from "./witness.js";

const LISTED = 100;

function age(unixMs) {
  const seconds = Math.max(0, (Date.now() - unixMs) / 1000);
  const units = [[86400, "d"], [3600, "h"], [60, "min"]];
  const [size, unit] = units.find(([size]) => seconds >= size) ?? [1, "s"];
  return `${Math.floor(seconds / size)} ${unit}`;
}

function row(fault) {
  const { opened, cause } = fault;
  const title = opened?.switch && !opened.unsure ? `${cause}, since ${opened.switch} seq ${opened.seq}` : cause;
  const choose = fault.paths.length ? () => showWitnesses(title, [fault]) : null;
  const label = badge(words(fault.kind), fault.expected ? "doubt" : "bad");
  return listRow(label, cause, opened?.unix_ms ? age(opened.unix_ms) : "", choose);
}

export function startFaults() {
  const [list, note] = [byId("faults"), byId("faults-note")];
  const refresh = async () => {
    const lines = await get("faults", { quick: true, limit: LISTED });
    const faults = lines.filter((line) => !line.incomplete);
    const isWhole = faults.length === lines.length;
    note.textContent = faults.length === LISTED ? `The widest ${LISTED}.` : "";
    if (!isWhole) note.textContent = "There may be more, which the cluster has not looked at.";
    list.dataset.empty = isWhole ? "None." : "";
    if (!list.matches(":hover, :has(:focus-visible)")) list.replaceChildren(...faults.map(row));
  };
  keep(2000, refresh, (error) => (note.textContent = `No answer: ${error.message}`));
}
