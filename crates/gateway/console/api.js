// Calls the gateway that served the page. No call stays open: a browser has only six connections
// to a host, for all its tabs.

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** A number that JavaScript would round, as in someone's `meta`, is kept as it was written. */
const exactly = (_, value, { source } = {}) =>
  typeof value === "number" && source && Math.abs(value) > Number.MAX_SAFE_INTEGER ? JSON.rawJSON(source) : value;

/** A failure that may pass. */
export class NoAnswer extends Error {}

let signingIn;

/** Leaves the page, and so never returns. The issuer sends the browser back to the same view. */
function signIn() {
  const leave = () => location.replace(`sign-in?${new URLSearchParams({ show: location.hash.slice(1) })}`);
  return (signingIn ??= new Promise(leave));
}

/** The lines of an answer. */
export async function get(path, query = {}, patienceMs = 60_000) {
  const given = Object.entries(query).filter(([, value]) => (value ?? "") !== "");
  const signal = AbortSignal.timeout(patienceMs);
  const lose = (error) => {
    throw new NoAnswer(signal.aborted ? `Nothing came within ${patienceMs / 1000} s` : error.message);
  };
  const response = await fetch(`v1/${path}?${new URLSearchParams(given)}`, { signal }).catch(lose);
  const text = await response.text().catch(lose);
  if (response.status === 401 && response.headers.has("www-authenticate")) await signIn();
  if (!response.ok) {
    // A load balancer answers in its own words.
    const isOurs = response.headers.get("content-type")?.includes("json");
    const Failure = [502, 503, 504].includes(response.status) ? NoAnswer : Error;
    throw new Failure(isOurs ? JSON.parse(text).error : `HTTP status ${response.status}`);
  }
  const lines = text.split("\n").filter(Boolean).map((line) => JSON.parse(line, line.includes('"meta":') ? exactly : undefined));
  // The page learns of a restore from the status, and keeps no position across one.
  return lines.filter((it) => path !== "watch" || !it.restored);
}

/** One page of a search of the history. */
export async function search(query, patienceMs) {
  const lines = await get("history", query, patienceMs);
  return { found: lines.filter((it) => it.result), ...lines.find((it) => !it.result) };
}

/** Runs `work` for ever, with a pause between runs, but not while the page is hidden. */
export async function keep(pauseMs, work, onError = () => {}) {
  for (;;) {
    if (!document.hidden) await work().catch(onError);
    const shown = (resolve) => document.addEventListener("visibilitychange", resolve, { once: true });
    await (document.hidden ? new Promise(shown) : sleep(pauseMs));
  }
}
