// What the panel shows is named in the page's address, so that it can be reloaded and shared.

import { onWitnessChosen, showProblem } from "./panel.js";

const openers = new Map();
let [openings, log, onKnown] = [0, null, null];
const logIsKnown = new Promise((resolve) => (onKnown = resolve));

/** A restore gives positions out again, so an address also says which log it is of. */
export const nameOfLog = ({ founded_us, restores }) => `${founded_us}.${restores.at(-1)?.unix_s ?? 0}`;

/** `status` is the cluster's. */
export function setLog(status) {
  log = status;
  onKnown();
}

async function mustBeKept(name, { position, turned_down, pinned, at }) {
  await logIsKnown;
  const [founded, restored] = name.split(".");
  if (founded !== `${log.founded_us}`) throw new Error("This link is of another cluster, or of an earlier one here.");
  const named = Number(pinned ?? at ?? turned_down ?? position);
  if (log.restores.some((it) => it.unix_s > Number(restored) && it.kept_through < named)) {
    throw new Error(`This link names position ${named}, which a restore has since lost.`);
  }
}

/** `open` gets the item's fields, and a function that says whether the item is still wanted. */
export const onShow = (kind, open) => openers.set(kind, open);

function addressOf(kind, fields) {
  const given = Object.entries({ ...fields, log: log && nameOfLog(log) }).filter(([, value]) => (value ?? "") !== "");
  return `#${new URLSearchParams([["show", kind], ...given])}`;
}

const addressed = () => new URLSearchParams(location.hash.slice(1));

export function showAddressed() {
  const { show, log: name, witness, ...fields } = Object.fromEntries(addressed());
  const opening = ++openings;
  const isWanted = () => opening === openings;
  const open = async () => {
    if (name) await mustBeKept(name, fields);
    if (isWanted()) await openers.get(show)?.(fields, isWanted);
  };
  open().catch((error) => isWanted() && showProblem(error));
}

export function show(kind, fields) {
  const address = addressOf(kind, fields);
  if (address !== location.hash) history.pushState(null, "", address);
  showAddressed();
}

/** Says more exactly what is already shown. */
export const pin = (kind, fields) => history.replaceState(null, "", addressOf(kind, { ...fields, witness: addressed().get("witness") }));

onWitnessChosen(
  () => Number(addressed().get("witness") ?? 1) - 1,
  (index) => {
    const fields = addressed();
    fields.set("witness", index + 1);
    history.replaceState(null, "", `#${fields}`);
  },
);

addEventListener("hashchange", showAddressed);
