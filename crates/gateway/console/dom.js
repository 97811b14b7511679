// Builds elements. Text only ever goes in as text nodes, so a name can't become markup.

const SVG = "http://www.w3.org/2000/svg";

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const byId = (id) => document.getElementById(id);

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS(SVG, tag), attributes, children);

export const badge = (text, tone) => html("span", { class: `badge ${tone}` }, text);

export const words = (name) => name.replaceAll("_", " ");

export const count = (number) => number.toLocaleString("en");

export function fillTable(table, columns, rows) {
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell ?? "")));
  table.replaceChildren(row("th", columns), ...rows.map((cells) => row("td", cells)));
}

/** A line of a list. Without `onChoose`, it can't be chosen. */
export function listRow(label, what, note, onChoose) {
  const text = html("span", { class: "what", title: what }, what);
  const button = html("button", {}, label, text, html("span", { class: "note" }, note));
  button.disabled = !onChoose;
  button.onclick = onChoose;
  return html("li", {}, button);
}

/** Sets one of the figures at the top of the page. */
export function showFigure(name, value) {
  const figures = byId("figures");
  const known = [...figures.children].find((it) => it.firstChild.textContent === name);
  const figure = known ?? figures.appendChild(html("div", {}, html("dt", {}, name), html("dd")));
  figure.lastChild.textContent = value;
}

/** A switch's name may have spaces at its ends, so those go only if that makes it a name that the field offers. */
function textOf({ list, value }) {
  const isOffered = (name) => [...list.options].some((it) => it.value === name);
  return list && (isOffered(value) || !isOffered(value.trim())) && value.trim() ? value : value.trim();
}

export const fieldsOf = (form) =>
  Object.fromEntries([...new FormData(form).keys()].map((name) => [name, textOf(form.elements[name])]));

/** In the form that the page's own fields take. */
export function localTime(time) {
  const date = new Date(time);
  return new Date(date - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 19).replace("T", " ");
}

/** The same to the microsecond, of a time as the cluster writes it. That names a change, as a second doesn't. */
export const exactTime = (time) => localTime(time) + (time.match(/\.\d+/)?.[0] ?? ".000000");

/**
 * A position or a time as the API takes it, from one as the page prints it. A time with no zone is
 * local. As the end of a span, a day, a minute or a second includes all of itself.
 */
export function asPlace(text, isEnd = false) {
  if (/^\d{1,3}(,\d{3})+$/.test(text)) return text.replaceAll(",", "");
  const [, day, minute, second, part] = text.match(/^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d)(:\d\d)?(\.\d+)?)?$/) ?? [];
  const rest = isEnd ? ["23:59", ":59", ".999999"] : ["00:00", ":00", ""];
  const local = new Date(`${day}T${minute ?? rest[0]}${second ?? rest[1]}`);
  return day && !isNaN(local) ? local.toISOString().replace(".000", part ?? rest[2]) : text;
}

const CHOOSING_MS = 10_000;
let usedMs = -Infinity;
for (const sort of ["pointermove", "pointerdown", "wheel", "keydown"]) {
  addEventListener(sort, () => (usedMs = performance.now()), { passive: true });
}

/** A list stands still while someone is about to choose from it. A pointer that merely rests there doesn't count. */
export const isInUse = (list) => performance.now() - usedMs < CHOOSING_MS && list.matches(":hover, :has(:focus-visible)");
