// What the panel shows is named in the page's address, so that it can be reloaded and shared.

import { showProblem } from "./panel.js";

const openers = new Map();
let openings = 0;

/** `open` gets the item's fields, and a function that says whether the item is still wanted. */
export const onShow = (kind, open) => openers.set(kind, open);

function addressOf(kind, fields) {
  const given = Object.entries(fields).filter(([, value]) => (value ?? "") !== "");
  return `#${new URLSearchParams([["show", kind], ...given])}`;
}

export function showAddressed() {
  const { show, ...fields } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const opening = ++openings;
  const isWanted = () => opening === openings;
  openers.get(show)?.(fields, isWanted).catch((error) => isWanted() && showProblem(error));
}

export function show(kind, fields) {
  const address = addressOf(kind, fields);
  if (address !== location.hash) history.pushState(null, "", address);
  showAddressed();
}

/** Says more exactly what is already shown. */
export const pin = (kind, fields) => history.replaceState(null, "", addressOf(kind, fields));

addEventListener("hashchange", showAddressed);
