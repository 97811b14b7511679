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

export const fieldsOf = (form) =>
  Object.fromEntries([...new FormData(form)].map(([name, text]) => [name, text.trim()]));

/** The page shows local times, so it takes a time that has no zone as local too. */
export function withZone(text) {
  const [, day, time = "00:00"] = text.match(/^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:[\d:.]+))?$/) ?? [];
  const local = new Date(`${day}T${time}`);
  return day && !isNaN(local) ? local.toISOString() : text;
}
