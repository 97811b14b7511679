// The form that traces one packet.

import { onShow, pin, show } from "./address.js";
import { get } from "./api.js";
import { asPlace, byId, count, fieldsOf, html, words } from "./dom.js";
import { onRetrace, showHeading, showWitnesses } from "./panel.js";
import { topology } from "./topology.js";

/** Up to this many paths can be told apart in one drawing. */
const DRAWN_TOGETHER = 4;
/** Such a time takes in the changes of that second. */
const NAMES_A_SECOND = /:\d\d:\d\d$/;

/** What the form's field for the position says of a query. It also names the states that have none. */
function textOf({ position, turned_down, late_finding, late_index }) {
  if (turned_down) return `turned down ${turned_down}`;
  return late_finding ? `late finding ${late_finding}${late_index ? `.${late_index}` : ""}` : position;
}

function stateOf(text) {
  const [, turned_down, late_finding, late_index] = text.match(/^(?:turned down (\d+)|late finding (\d+)(?:\.(\d+))?)$/) ?? [];
  const position = turned_down || late_finding ? "" : asPlace(text, NAMES_A_SECOND.test(text));
  return { position, turned_down, late_finding, late_index };
}

function showTrace({ position, header, complete, too_complex: tooComplex, paths, unmodelled = [], blind_spots: blind = [] }, asked) {
  const delivered = paths.filter((path) => path.end === "delivered");
  const failed = paths.filter((path) => path.end !== "delivered");
  const choices = [...failed, ...delivered].map((path, index) => {
    const via = paths.length > DRAWN_TOGETHER ? `, ${path.hops.map((it) => it.switch).join(" > ")}` : "";
    return { header, paths: [path], name: `${index + 1}: ${words(path.end)}${via}` };
  });
  if (paths.length > 1 && paths.length <= DRAWN_TOGETHER) {
    choices.unshift({ header, paths, name: "all" });
  }
  const found = `${complete ? "" : "the first "}${count(paths.length)}`;
  const { switch: from, ends, intent, turned_down, late_finding } = asked;
  // A fault's witness may be older or newer than the cut that is traced.
  const isOther = ends && !paths.some((path) => path.end === ends);
  const tone = failed.length ? "bad" : isOther || intent ? "doubt" : "good";
  const where = turned_down ? "with the turned-down change, on" : late_finding ? "on the cut of the late finding at" : "at";
  const [summary, state] = unmodelled.length || blind.length || tooComplex
    ? ["the real paths may differ from these", ["unknown", "doubt"]]
    : [`${count(delivered.length)} of ${found} paths delivered`, [isOther ? "another state" : "trace", tone]];
  showHeading(`${from} to ${header.dst} ${where} position ${count(position)}: ${summary}`, state, [
    ["State", isOther && `This isn't the state that had the fault: no path ends as its witness did (${words(ends)}).`],
    ["Intent", intent && `This is the witness of ${intent}. Paths that are delivered can break an intent.`],
    ["Unmodelled rules", unmodelled.join("; ")],
    ["Blind switches", blind.join("; ")],
    ["Paths", tooComplex ? "There are more, through too many tunnels or rewrites to say how they end."
      : !complete && "There are more, which end like these. Raise Most paths to list them."],
  ]);
  showWitnesses(choices);
}

export function startTrace() {
  const [form, problem] = [byId("trace"), byId("trace-problem")];
  const offerSwitches = async () => {
    const names = [...(await topology()).switches.keys()];
    byId("switches").replaceChildren(...names.map((value) => html("option", { value })));
  };
  for (const field of document.querySelectorAll("[list=switches]")) field.onfocus = () => offerSwitches().catch(() => {});
  form.onsubmit = (event) => {
    event.preventDefault();
    const fields = fieldsOf(form);
    show("trace", { ...fields, ...stateOf(fields.position) });
  };
  onRetrace((fields) => show("trace", fields));
  onShow("trace", async ({ pinned, blind, ends, intent, ...query }, isWanted) => {
    const fields = { ...query, position: textOf(query) };
    for (const input of form.querySelectorAll("input")) input.value = fields[input.name] ?? "";
    problem.textContent = "";
    const [trace] = await get("trace", { ...query, position: pinned ?? query.position }).catch((error) => {
      if (isWanted()) problem.textContent = error.message;
      throw error;
    });
    if (!isWanted()) return;
    // The address names this very cut, while the form goes on asking for the latest, or for "5s ago".
    // Only a trace of the present knows of blind switches, so the address carries them too.
    if (blind) trace.blind_spots = [blind];
    const isOfACut = !query.turned_down && !query.late_finding;
    const asked = { ...query, ends, intent };
    pin("trace", { ...asked, pinned: isOfACut ? trace.position : null, blind: trace.blind_spots?.join("; ") });
    showTrace(trace, asked);
  });
}
