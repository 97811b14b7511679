# One line from all that a run of `hopcheck bench --json` or `hopcheck scoreboard --json` printed: jq -rsf scripts/summary.jq FILE

def short: if . < 100 then . * 100 | round / 100 else round end;
def ms: if . == null then "endless" else "\(short) ms" end;
def endless_last: if . == null then infinite else . end;
def parts($name): map(.[$name] // empty);
def total(field): map(field) | add // 0;

def wave:
  "p50 \(.all.p50_ms | ms), p99 \(.all.p99_ms | ms), longest \(.all.max_ms | ms),"
    + " longest broad \(.broad.max_ms | ms), worst second's p99 \(.p99_by_second_ms | max_by(endless_last) | ms)",
  (.storms | to_entries[] | "\(.key) p99 \(.value.p99_ms | ms), longest \(.value.max_ms | ms)"),
  (.incident | select(.count > 0) | "the incident's own p99 \(.p99_ms | ms)"),
  (.recovery // empty | if .recovered_after_s
    then "recovered in \(.recovered_after_s) s of \(.allowed_s | short)" else "NEVER RECOVERED" end),
  (.questions | to_entries[] | select((.value | objects | .count) > 0)
    | "\(.value.count) \(.key) p50 \(.value.p50_ms | ms), p99 \(.value.p99_ms | ms)"),
  (.questions.incomplete | select(. > 0) | "\(.) of those incomplete"),
  (.dry_runs // empty | "dry runs p99 \(.p99_ms | ms)"),
  (.outage // empty | "\(.node) \(.harm)"
    + if has("redundant_after_s") | not then ""
      elif .redundant_after_s then ", replicas back in \(.redundant_after_s | short) s"
      else ", replicas never back" end);

def check:
  "labels: \(total(.safe + .unsafe)) answers, \(total(.open)) open, \(total(.unknown[])) unknown"
    + " (\(total(.unknown.too_complex // 0)) too complex), \(total(.unchecked)) unchecked,"
    + " \(total(.unanswered)) missing, \(total(.wrong)) wrong",
  (.[].timed // empty
    | "\(.answered_unsafe) of \(.faults_outside_stalls) faults answered unsafe, \(.missed) missed, \(.phantoms) phantoms",
      (.late_after_trouble_s // empty | "late findings in \(short) s after the trouble"));

def recheck:
  "from scratch: \(total(.count)) over all headers (\(total(.unsafe)) unsafe, \(total(.safe_broad)) safe broad,"
    + " \(total(.unsafe_broad)) unsafe broad), \(total(.given_up_narrow + .given_up_broad)) given up,"
    + " \(total(.probed)) probed,\(if any(.cut_short) then " CUT SHORT," else "" end)"
    + " \(total(.wrong)) wrong";

def scoreboard:
  "\(.p99_within_100_ms) of \(.rows) rows within 100 ms, \(.untimed_within_10_ms) of \(.untimed) untimed within 10",
  (to_entries[] | select(.value | type == "object") | .key as $name | .value
    | [.median, .worst | if . == null then "endless" else short end] as [$median, $worst]
    | "\($name) median \($median), worst \($worst) (\(.worst_row))");

if parts("summary") | length > 0 then [parts("summary")[] | scoreboard] else [
  (parts("load")[] | "loaded in \(.load_s | short) s"),
  (parts("wave") | if length > 2
    then "p99 by rate: " + (map("\(.rate) \(.all.p99_ms | ms)") | .[-4:] | join(", "))
    else .[0] // empty | wave end),
  (parts("sustained")[] | "held \(.rate) a second at p99 \(.p99_ms | ms)"),
  (parts("memory") | last // empty
    | "one copy \(.first_bytes / 1073741824 | short) GiB, \(.bytes / .first_bytes | short) times that after \(.changes) changes"),
  (parts("restart")[] | "restart \(.restart_s | short) s, audit \(.audit_s | short) s with \(.faults) faults"),
  (parts("engine")[] | "\(.narrow_per_s | round) narrow a second",
    (.sorts | to_entries[] | select(.key | startswith("broad")) | "\(.key) \(.value.p50_ms | ms)")),
  (parts("check") | if length > 0 then check else "NOT CHECKED against labels" end),
  (parts("recheck") | if length > 0 then recheck else "NOT DECIDED from scratch" end)
] end | join("; ")
