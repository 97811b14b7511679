// Draws paths large enough to read: only their own switches, from left to right in the order of
// first visit, each at the height of its tier and with stubs for its other links.

import { svg, words } from "./dom.js";

const [ROW, BOX_HEIGHT, GAP, MARGIN, LETTER] = [78, 26, 46, 50, 7];
const LEAST_COLUMN = 60;
const MOST_STUBS = 7;
/** A long path through a mesh is folded into lines of this many switches. */
const LINE = 7;

export const toneOf = (end) => (end === "delivered" ? "good" : end === "denied" ? "doubt" : "bad");

function layOut(paths, network) {
  const names = [...new Set(paths.flatMap((path) => path.hops.map((hop) => hop.switch)))];
  const tierOf = (name) => network.switches.get(name)?.tier ?? 0;
  const tiers = [...new Set(names.map(tierOf))].sort((a, b) => b - a);
  const place = (name, index) => {
    if (network.isTiered && names.length <= 2 * LINE) return [index, tiers.indexOf(tierOf(name))];
    const [line, column] = [Math.floor(index / LINE), index % LINE];
    return [line % 2 ? LINE - 1 - column : column, line];
  };
  const boxes = names.map((name, index) => {
    const [column, row] = place(name, index);
    return { name, column, y: MARGIN + row * ROW, width: name.length * LETTER + 20 };
  });
  let left = MARGIN;
  for (const [, column] of [...Map.groupBy(boxes, (it) => it.column)].sort(([a], [b]) => a - b)) {
    const width = Math.max(LEAST_COLUMN, ...column.map((it) => it.width));
    for (const box of column) box.x = left + width / 2;
    left += width + GAP;
  }
  return new Map(boxes.map((it) => [it.name, it]));
}

/** Where the line from a box's centre towards a point leaves the box. */
function rim(box, towards) {
  const [dx, dy] = [towards.x - box.x, towards.y - box.y];
  const share = Math.min((box.width / 2 + 3) / Math.abs(dx), (BOX_HEIGHT / 2 + 3) / Math.abs(dy));
  return { x: box.x + dx * share, y: box.y + dy * share };
}

/** An arrow that bends to its left, so that the two directions of a link lie apart. */
function arrow(from, to, number, tone, bend) {
  const [dx, dy] = [to.x - from.x, to.y - from.y];
  const length = Math.hypot(dx, dy);
  const sag = bend + (dy === 0 && Math.abs(to.column - from.column) > 1 ? 46 : 0);
  const bow = { x: from.x + dx / 2 + (dy / length) * sag, y: from.y + dy / 2 - (dx / length) * sag };
  const [start, end] = [rim(from, bow), rim(to, bow)];
  const angle = (Math.atan2(end.y - bow.y, end.x - bow.x) * 180) / Math.PI;
  const [x, y] = ["x", "y"].map((axis) => (start[axis] + 2 * bow[axis] + end[axis]) / 4);
  const tip = `translate(${end.x} ${end.y}) rotate(${angle})`;
  return svg("g", { class: tone },
    svg("path", { class: "step", d: `M${start.x} ${start.y}Q${bow.x} ${bow.y} ${end.x} ${end.y}` }),
    svg("path", { class: "tip", d: "M2 0L-9 -5V5Z", transform: tip }),
    svg("g", { class: "number" }, svg("circle", { cx: x, cy: y, r: 8 }), svg("text", { x, y }, number)));
}

/** Short lines for the links that no path takes: upwards to higher tiers, and downwards to the rest. */
function stubs(box, boxes, network) {
  const here = network.switches.get(box.name);
  const others = [...(here?.neighbours ?? [])].filter((it) => !boxes.has(it.name));
  const above = others.filter((it) => it.tier > here.tier).length;
  return [[above, -1], [others.length - above, 1]].flatMap(([links, direction]) =>
    Array.from({ length: Math.min(links, MOST_STUBS) }, (_, index) => {
      const x = box.x + (index - (Math.min(links, MOST_STUBS) - 1) / 2) * 9;
      const y = box.y + direction * (BOX_HEIGHT / 2 + 9);
      return svg("g", { class: "neighbour" },
        svg("line", { x1: box.x, y1: box.y, x2: x, y2: y }), svg("circle", { cx: x, cy: y, r: 2.5 }));
    }));
}

function switchBox(box, ends, isEntry) {
  const { name, x, y, width } = box;
  const frame = { x: x - width / 2, y: y - BOX_HEIGHT / 2, width, height: BOX_HEIGHT, rx: 6 };
  const last = ends.length ? `last ${toneOf(ends[0])}` : "";
  const below = { x, y: y + 35, class: "end" };
  return svg("g", { class: `switch ${last}` },
    svg("rect", frame),
    svg("text", { x, y }, name),
    isEntry ? svg("text", { x, y: y - 34, class: "small" }, "enters here") : "",
    ends.length ? svg("text", below, ends.map(words).join(", ")) : "");
}

export function drawPaths(picture, paths, network) {
  const boxes = layOut(paths, network);
  const [arrows, taken] = [[], new Map()];
  for (const { end, hops } of paths) {
    hops.slice(1).forEach((hop, index) => {
      const [from, to] = [boxes.get(hops[index].switch), boxes.get(hop.switch)];
      if (from === to) return;
      const key = JSON.stringify([from.name, to.name]);
      taken.set(key, (taken.get(key) ?? 0) + 1);
      arrows.push(arrow(from, to, index + 1, toneOf(end), 34 * taken.get(key) - 10));
    });
  }
  const all = [...boxes.values()];
  const endsAt = (name) =>
    [...new Set(paths.filter((it) => it.hops.at(-1).switch === name).map((it) => it.end))];
  const isEntry = (name) => paths.some((it) => it.hops[0].switch === name);
  picture.setAttribute("width", Math.max(...all.map((it) => it.x + it.width / 2)) + MARGIN);
  picture.setAttribute("height", Math.max(...all.map((it) => it.y)) + MARGIN);
  picture.replaceChildren(
    ...all.flatMap((box) => stubs(box, boxes, network)),
    ...arrows,
    ...all.map((box) => switchBox(box, endsAt(box.name), isEntry(box.name))),
  );
}
