// The panel that shows one verdict, fault or trace: its facts, and a witness's drawing and hops.

import { sleep } from "./api.js";
import { badge, byId, count, fillTable, html, words } from "./dom.js";
import { drawPaths } from "./drawing.js";
import { drawOverview } from "./overview.js";
import { topology } from "./topology.js";

/** More choices than this go in a menu. */
const MOST_BUTTONS = 8;
const RETRY_MS = 2000;
const PROMPT = byId("witness-title").textContent;

let [showings, retrace, chosen, noteChosen] = [0, null, null, null];

/** Where the index of the witness that is shown is kept. */
export const onWitnessChosen = (get, set) => ([chosen, noteChosen] = [get, set]);

/** `trace` gets the fields of the trace form. */
export const onRetrace = (trace) => (retrace = trace);

function packet(header) {
  const isSet = ([, value]) => value && !["default", "0.0.0.0", "::"].includes(value);
  const fields = Object.entries(header).filter((it) => it[0] === "dst" || isSet(it));
  return fields.map((it) => it.join(" ")).join(", ");
}

function fillFacts(list, facts) {
  const given = facts.filter(([, value]) => value);
  list.replaceChildren(...given.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]));
}

function hopRows(paths) {
  return paths.flatMap((path) => {
    let stack = "";
    return path.hops.map((hop, index) => {
      const end = index === path.hops.length - 1 ? words(path.end) : "";
      const before = stack;
      stack = (hop.headers ?? []).map(packet).join("; around ");
      const rewritten = stack === before ? "" : stack || "as it started";
      return [index + 1, hop.switch, hop.seq, hop.in, rewritten, hop.rule, hop.out, end];
    });
  });
}

async function showWitness(witness, state) {
  const showing = ++showings;
  const { kind, intent, finding, header, addresses, blame, paths } = witness;
  const what = [kind && words(kind), intent, finding === "cuts_off" && "the entry is cut off"];
  fillFacts(byId("witness-about"), [
    [witness.suspected ? "Suspected" : "Finding", what.filter(Boolean).join(", ")],
    ["Packet", packet(header)],
    ["Destinations", addresses?.join(", ")],
    ["Look first at", blame],
  ]);
  const first = paths[0]?.hops[0];
  byId("retrace").hidden = !kind || !first;
  byId("retrace").onclick = () => retrace({ switch: first.switch, port: first.in, ...header, ...state, intent, ends: paths.at(-1).end });
  const columns = ["Hop", "Switch", "Seq", "In", "Rewritten to", "Rule", "Out", "End"];
  fillTable(byId("hops"), first ? columns : [], hopRows(paths));
  const lack = witness.problem ? `couldn't be fetched: ${witness.problem}` : "are no longer kept";
  clearDrawing(first ? "" : `Its paths ${lack}.`);
  while (first && showing === showings) {
    const network = await topology().catch((error) => ({ error }));
    if (showing !== showings) return;
    if (!network.error) return draw(paths, network);
    clearDrawing(`There is no drawing, since the network couldn't be fetched: ${network.error.message}.`);
    await sleep(RETRY_MS);
  }
}

function clearDrawing(problem) {
  byId("drawing").replaceChildren();
  byId("overview").hidden = true;
  byId("overview-note").textContent = "";
  byId("drawing-problem").textContent = problem;
}

function draw(paths, network) {
  clearDrawing("");
  drawPaths(byId("drawing"), paths, network);
  byId("overview").hidden = false;
  byId("overview-note").textContent = drawOverview(byId("overview"), paths, network);
}

function choices(names, first, onChoose) {
  if (names.length > MOST_BUTTONS) {
    const menu = html("select", { "aria-label": `One of ${count(names.length)}` });
    for (const name of names) menu.append(html("option", {}, name));
    menu.selectedIndex = first;
    menu.onchange = () => onChoose(menu.selectedIndex);
    return [menu];
  }
  const buttons = names.map((name, index) => html("button", { "aria-pressed": index === first }, name));
  buttons.forEach((button, index) => {
    button.onclick = () => {
      buttons.forEach((it) => it.setAttribute("aria-pressed", it === button));
      onChoose(index);
    };
  });
  return names.length > 1 ? buttons : [];
}

/** The panel's top, which may be shown again as it changes. `facts` are pairs of name and value. */
export function showHeading(title, [word, tone], facts = []) {
  byId("witness-title").replaceChildren(badge(word, tone), " ", title);
  fillFacts(byId("facts"), facts);
}

/** Shows the witness that the address names, or else the first, and offers the others. `state` says where to trace them again. */
export function showWitnesses(witnesses, state, mayScroll = true) {
  const choose = (index) => showWitness(witnesses[index], state);
  const names = witnesses.map((it) => it.name ?? [words(it.kind), it.intent].filter(Boolean).join(" "));
  const first = witnesses[chosen()] ? chosen() : 0;
  const onChoose = (index) => {
    noteChosen(index);
    choose(index);
  };
  byId("witness-choices").replaceChildren(...choices(names, first, onChoose));
  byId("witness-paths").hidden = !witnesses.length;
  clearDrawing("");
  showings++;
  if (witnesses.length) choose(first);
  const { top } = byId("witness").getBoundingClientRect();
  if (mayScroll && (top < 0 || top > innerHeight / 2)) byId("witness").scrollIntoView();
}

/** Nothing of the last item may stand for the next. */
export function clearPanel(isLoading) {
  if (isLoading) showHeading("", ["loading", "doubt"]);
  else byId("witness-title").replaceChildren(PROMPT);
  byId("facts").replaceChildren();
  showWitnesses([], null, false);
}

export function showProblem(error) {
  const isNews = byId("witness-title").firstChild.textContent !== "not shown";
  showHeading(error.message, ["not shown", "doubt"]);
  showWitnesses([], null, isNews);
}
