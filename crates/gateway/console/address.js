// What the panel shows is named in the page's address, so that it can be reloaded and shared.

import { NoAnswer, sleep } from "./api.js";
import { clearPanel, onWitnessChosen, showProblem } from "./panel.js";

const RETRY_MS = 2000;

const openers = new Map();
let [openings, log, onKnown] = [0, null, null];
const logIsKnown = new Promise((resolve) => (onKnown = resolve));

const namesOf = (restores) => restores.map((it) => `${it.unix_s}-${it.kept_through}`);

/** A restore gives positions out again, so an address also says which log it is of. */
export const nameOfLog = ({ founded_us, restores }) => [founded_us, ...namesOf(restores)].join(".");

/** `status` is the cluster's. */
export function setLog(status) {
  log = status;
  onKnown();
}

/** The restores of a link's log. Links of release 0.5.0 have only the time of the last, or 0. */
function restoresOf(names) {
  const [last] = names;
  if (!last || last.includes("-")) return names;
  const count = log.restores.findIndex((it) => `${it.unix_s}` === last) + 1;
  return count || last === "0" ? namesOf(log.restores.slice(0, count)) : [`${last}-0`];
}

/** Neither log need descend from the other: a second restore may be of a backup from before the first. */
async function mustBeKept(name, { position, turned_down, late_finding, time, pinned, at }) {
  await logIsKnown;
  const [founded, ...names] = name.split(".");
  if (founded !== `${log.founded_us}`) throw new Error("This link is of another cluster, or of an earlier one here.");
  const [theirs, ours] = [restoresOf(names), namesOf(log.restores)];
  const apart = [...theirs.filter((it) => !ours.includes(it)), ...ours.filter((it) => !theirs.includes(it))];
  // Turned-down changes are numbered by themselves, and known by their times.
  if (turned_down && !time && apart.length) {
    throw new Error("This link names a turned-down change, which a restore may since have lost.");
  }
  const named = Number(pinned ?? at ?? late_finding ?? position);
  if (apart.some((it) => Number(it.split("-")[1]) < named)) {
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
  clearPanel(openers.has(show));
  const open = async () => {
    if (name) await mustBeKept(name, fields);
    if (isWanted()) await openers.get(show)?.(fields, isWanted);
  };
  const fail = async (error) => {
    if (!isWanted()) return;
    showProblem(error);
    await sleep(RETRY_MS);
    if (error instanceof NoAnswer) open().catch(fail);
  };
  open().catch(fail);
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
