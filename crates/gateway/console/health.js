// The cluster's state: the badge and figures at the top, and the tables at the bottom.

import { nameOfLog, setLog } from "./address.js";
import { get, keep } from "./api.js";
import { badge, byId, count, fillTable, html, showFigure } from "./dom.js";

const LISTED = 8;
/** With no answer for this long, what the page shows is marked as out of date. */
const FRESH_MS = 3000;
/** The cluster's faults may be this far behind its verdicts without its saying so: the register's `FRESH_MS`. */
const TRACKING_LAG_MS = 2000;

let [paging, foundMs] = [0, -Infinity];

/** A verdict or a notice has shown a finding, which the cluster's list of faults may not have yet. */
export function noteFinding() {
  foundMs = performance.now();
  dispatchEvent(new Event("finding"));
}

/** How many of the listed faults page. */
export const notePaging = (count) => (paging = count);

function showHealth(text, tone) {
  byId("health").textContent = text;
  byId("health").className = `badge ${tone}`;
}

function summarise(status) {
  const down = status.nodes.filter((node) => !node.up).map((node) => node.name);
  if (status.base === "loading") return ["Loading a base", "doubt"];
  if (!status.ready) return ["Not ready", "bad"];
  const isMute = status.webhooks.some((it) => it.failure && !it.former);
  const troubles = [
    paging && `and paging for ${count(paging)} ${paging > 1 ? "faults" : "fault"}`,
    status.owed && `and owing ${count(status.owed.steps)} ${status.owed.steps > 1 ? "verdicts" : "verdict"}`,
    down.length && `with ${down.join(", ")} down`,
    isMute && "but a webhook isn't taking alerts",
  ].filter(Boolean);
  if (troubles.length) return [`Ready, ${troubles.join(", ")}`, paging || isMute ? "bad" : "doubt"];
  return status.redundant ? ["Healthy", "good"] : ["Ready, short of replicas", "doubt"];
}

function nodeRow(node, leader) {
  const [state, tone] = !node.up
    ? ["down", "bad"]
    : node.caught_up ? ["caught up", "good"] : ["catching up", "doubt"];
  const memory = node.memory_bytes && `${count(Math.round(node.memory_bytes / 2 ** 20))} MiB`;
  const role = node.name === leader ? "log, leading" : node.role;
  return [node.name, role, badge(state, tone), memory, node.note];
}

function shardRow(shard) {
  const replica = (it) =>
    `${it.verifier} (${it.lag === null ? "not serving" : `${Math.round(it.load * 100)}%`})`;
  const replicas = shard.replicas.map(replica).join(", ");
  const rules = shard.replicas.some((it) => it.caught_up) ? count(shard.rules) : "not known";
  return [`${shard.first} to ${shard.last}`, shard.state, rules, replicas];
}

function lagOfSources({ lag_us: lagUs, may_be_fast: mayBeFast }) {
  const cause = `Their reports are late${mayBeFast ? ", or their clocks are behind the nodes'" : ""}.`;
  return lagUs ? [`Most sources are ${(lagUs / 1e6).toFixed(1)} s behind. ${cause}`] : [];
}

function debts({ owed }) {
  if (!owed) return [];
  const end = owed.done_in_us === null ? "Their number isn't falling" : `All should be settled in ${Math.ceil(owed.done_in_us / 1e6)} s`;
  return [`Verdicts owed: ${count(owed.steps)}. The first is ${Math.floor(owed.age_us / 1e6)} s old. ${end}.`];
}

function doubts(status) {
  const waits = (held) => held.waits_for.map(([name, seq]) => `${name} seq ${seq}`).join(", ");
  return [
    status.webhooks.flatMap((it, index) => (it.failure ? [`${it.former ? "Former webhook" : "Webhook"} ${index + 1} fails: ${it.failure}`] : [])),
    debts(status),
    lagOfSources(status.time),
    status.stale.map((it) => `${it.switch} is stale`),
    status.held.map((it) => `${it.switch} seq ${it.seq} waits for ${waits(it)}`),
    status.blind_spots.map((it) => `${it.switch}: ${it.why}`),
    status.trusted.map((it) => `${it.switch} is ${it.trust.until_us ? "vouched for" : "retired"}: ${it.trust.reason}`),
    status.agentless.map((it) => `${it.switch} needs no agent: ${it.trust.reason}`),
    status.nodes.filter((it) => it.clock_ahead_us).map((it) => `The node ${it.name} has a wrong clock`),
    status.wrong_clocks.map((it) => `${it.switch} has a wrong clock`),
  ].flatMap((lines) => {
    const more = lines.length - LISTED;
    return more > 0 ? [...lines.slice(0, LISTED), `and ${count(more)} more like those`] : lines;
  });
}

export const BLIND = "the tables of some switches aren't known";
export const UNMODELLED = "some rules are unmodelled";

/** The reasons why faults may stand that an answer doesn't have, if it was asked for at `askedMs`. */
export function whyFaultsAreUnknown(status, askedMs) {
  if (!status || document.body.classList.contains("out-of-date")) return ["the cluster doesn't answer"];
  if (!status.ready) return ["the cluster isn't ready to judge changes"];
  return [
    status.faults_may_be_missing && "not everything has been audited",
    status.blind_spots.length && BLIND,
    status.unmodelled_switches && UNMODELLED,
    askedMs < foundMs + TRACKING_LAG_MS && "a finding has just been told",
  ].filter(Boolean);
}

function showOpenFaults({ status, askedMs }) {
  const open = status.open_faults;
  const isWhole = open !== null && !whyFaultsAreUnknown(status, askedMs).length;
  showFigure("Open faults", isWhole ? count(open) : open ? `${count(open)} or more` : "not known");
}

function markOutOfDate(since, why) {
  document.body.classList.add("out-of-date");
  showFigure("Open faults", "not known");
  showHealth(`No answer${why ? `: ${why}` : ""}`, "bad");
  for (const note of document.querySelectorAll(".age")) {
    note.textContent = `Out of date: the last answer came at ${since.toLocaleTimeString()}.`;
  }
  for (const it of byId("nodes").querySelectorAll(".badge")) it.replaceWith(badge("unknown", "doubt"));
}

/** Nothing that the page has shown holds for another log, or for one that was restored. */
function startAgain() {
  history.replaceState(null, "", location.pathname);
  location.reload();
}

/** Returns a function that gives the latest status, or null before the first. */
export function startHealth() {
  let [last, problem] = [null, ""];
  const refresh = async () => {
    const askedMs = performance.now();
    const [status] = await get("status", {}, 8000);
    const before = last?.status ?? status;
    if (nameOfLog(status) !== nameOfLog(before)) return startAgain();
    setLog(status);
    const now = { status, askedMs, ms: performance.now(), time: new Date() };
    const rate = last ? (1000 * (status.position - before.position)) / (now.ms - last.ms) : 0;
    [last, problem] = [now, ""];
    document.body.classList.remove("out-of-date");
    for (const note of document.querySelectorAll(".age")) note.textContent = "";
    showHealth(...summarise(status));
    showFigure("Changes a second", count(Math.round(rate)));
    showFigure("Position", count(status.position));
    showFigure("Rules", status.ready ? count(status.rules) : "not known");
    showOpenFaults(now);
    showFigure("Stale", count(status.stale.length));
    showFigure("Held", count(status.held_count));
    const nodes = status.nodes.map((node) => nodeRow(node, status.leader));
    fillTable(byId("nodes"), ["Node", "Role", "State", "Memory", ""], nodes);
    const columns = ["Destinations", "State", "Rules", "Replicas, and their load"];
    fillTable(byId("shards"), columns, status.shards.map(shardRow));
    byId("doubts").replaceChildren(...doubts(status).map((line) => html("li", {}, line)));
  };
  addEventListener("finding", () => showOpenFaults(last));
  keep(1000, refresh, (error) => showHealth(`No answer: ${(problem = error.message)}`, "bad"));
  // A hidden page asks nothing, so the cluster's time to answer starts when it is shown again.
  let shownMs = 0;
  document.addEventListener("visibilitychange", () => (shownMs = performance.now()));
  keep(250, async () => {
    if (last && (problem || performance.now() - Math.max(last.ms, shownMs) > FRESH_MS)) markOutOfDate(last.time, problem);
  });
  return () => last?.status ?? null;
}
