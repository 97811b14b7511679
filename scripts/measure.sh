#!/usr/bin/env bash
# Runs the benchmarks of docs/performance.md, keeps each one's JSON in OUT/NAME.jsonl, and prints a
# line for each, which OUT/summary.txt keeps too. It needs jq.
#
#   scripts/measure.sh OUT [NAME...]
#   scripts/measure.sh --list
#
# A NAME may be a target, such as T11, for all of its rows. With no names it runs all but T8, which needs
# five times the machine. Each run draws its own seed. HOPCHECK names the program, LIMIT_S ends a run
# that takes longer, and FLAGS adds to or overrides every run's flags, as in FLAGS='--seed 7 --scale 0.1'.
# DRAWS does that for `hopcheck scoreboard`, as in DRAWS='--count 5 --scale 0.1'.
set -euo pipefail

runs='
T0,T1 wave             bench larkspur --seconds 120
T1    mesh             bench mesh --seconds 120
T2    timed            bench larkspur --timed --seconds 30
T2,T3 timed-kill       bench larkspur --timed --seconds 30 --kill leader
T2    timed-dry-runs   bench larkspur --timed --seconds 30 --dry-runs 300
T3    kill-verifier    bench larkspur --seconds 12 --kill verifier
T3    pause-verifier   bench larkspur --seconds 12 --pause verifier
T3    cut-verifier     bench larkspur --seconds 12 --cut-off verifier
T3    kill-leader      bench larkspur --seconds 9 --kill leader
T3    pause-leader     bench larkspur --seconds 9 --pause leader
T3    cut-leader       bench larkspur --seconds 9 --cut-off leader
T3    kill-gateway     bench larkspur --seconds 9 --kill gateway
T3    pause-gateway    bench larkspur --seconds 9 --pause gateway
T3    cut-gateway      bench larkspur --seconds 9 --cut-off gateway
T4    storms           bench larkspur --storm drain --storm hot-prefix --storm default-route --storm wide-acl
T5    sweep            bench larkspur --job sweep --rate 62500 --seconds 3
T5    sweep-broad      bench larkspur --job sweep --rate 25000 --seconds 3 --broad 0.001
T5    sweep-timed      bench larkspur --job sweep --rate 32000 --seconds 3 --timed
T5    sweep-tied       bench larkspur --job sweep --rate 62500 --seconds 3 --after 0.7
T6    churn            bench larkspur --job churn
T7    restart          bench larkspur --job restart --seconds 2
T8    regions          bench five-regions --rate 100000 --seconds 30
T8    regions-trickle  bench five-regions --rate 100 --seconds 30 --broad 0
T9    engine           bench peer --job engine --seconds 10
T10   draws            scoreboard draws --cluster
T10   draws-engine     scoreboard draws --respell --limit-gib 12
T10   campus           bench campus --seconds 14
T10   isp              bench isp --seconds 14
T10   gpu-rails        bench gpu-rails --seconds 14
T10   dragonfly        bench dragonfly --seconds 14
T10   anycast          bench anycast --seconds 14
T10   firewalled       bench firewalled --seconds 14
T10   backhaul         bench backhaul --seconds 14
T10   cdn              bench cdn --seconds 14
T10   acl-tiers        bench acl-tiers --seconds 14
T11   rack             bench larkspur --incident rack
T11   spine            bench larkspur --incident spine
T11   pod              bench larkspur --incident pod
T11   plane            bench larkspur --incident plane
T11   reboots          bench larkspur --incident reboots
T11   bad-acl          bench larkspur --incident bad-acl
T11   bad-default      bench larkspur --incident bad-default
T11   bad-deploy       bench larkspur --incident bad-deploy
T11   cables           bench larkspur --incident cables
T11   nat              bench larkspur --incident nat
T11   leak             bench larkspur --incident leak
T11   unmodelled       bench larkspur --incident unmodelled
T11   rack-kill        bench larkspur --incident rack --kill verifier
T11   bad-acl-kill     bench larkspur --incident bad-acl --kill leader
T11   nat-timed        bench larkspur --incident nat --timed
T11   draws-bad-days   scoreboard draws+each --cluster --count 24
T12   freeze-nodes     bench larkspur --trouble freeze --of nodes
T12   freeze-long      bench larkspur --trouble freeze --of verifiers --trouble-s 60
T12   freeze-gateways  bench larkspur --trouble freeze --of gateways --trouble-s 1 --timed
T12   freeze-switches  bench larkspur --trouble freeze --of switches --timed
T12   freeze-logs      bench larkspur --trouble freeze --of leader,follower --trouble-s 40 --after 0.9
T12   freeze-gated     bench larkspur --trouble freeze --of verifiers --if-safe
T12   freeze-kill      bench larkspur --trouble freeze --of gateways --kill verifier
T12   cut-logs         bench larkspur --trouble cut-off --of logs
T12   cut-switches     bench larkspur --trouble cut-off --of switches --timed
T12   starve-nodes     bench larkspur --trouble starve --of nodes --timed
T12   starve-verifier  bench larkspur --trouble starve --of verifier
T12   overload         bench larkspur --trouble overload
T12   overload-timed   bench larkspur --trouble overload --timed
T12   overload-gated   bench larkspur --trouble overload --if-safe
T12   draws-freeze     scoreboard draws --cluster --count 5 --seconds 25 -- --trouble freeze --of gateways
T14   engineers        bench larkspur --seconds 30 --watchers 300 --dry-runs 300 --engineers 20
T15   gate             bench larkspur --seconds 15 --if-safe
T15   gate-timed       bench larkspur --seconds 15 --timed --if-safe --gate-one-in 10
-     dry-runs         bench larkspur --seconds 15 --dry-runs 300
-     intents          bench larkspur --seconds 15 --intents 10000
-     overlay          bench overlay --seconds 15
-     wan              bench wan --seconds 10
-     no-aggregates    bench no-aggregates --seconds 10
-     ipv6-only        bench ipv6-only --seconds 10
-     many-vrfs        bench many-vrfs --seconds 10'
runs=${runs#$'\n'}

if [[ ${1:-} == --list ]]; then
  echo "$runs"
  exit
fi
out=${1:?usage: scripts/measure.sh OUT [NAME...]}
shift
names=()
for wanted in "$@"; do
  found=$(awk -v it="$wanted" '$2 == it || index("," $1 ",", "," it ",") { print $2 }' <<<"$runs")
  [[ -n $found ]] || { echo "$wanted is not a benchmark or a target; see --list" >&2; exit 2; }
  mapfile -t -O "${#names[@]}" names <<<"$found"
done
if ((${#names[@]} == 0)); then
  mapfile -t names < <(awk '$1 != "T8" { print $2 }' <<<"$runs")
fi

mkdir -p "$out"
worst=0
for name in "${names[@]}"; do
  row=$(awk -v name="$name" '$2 == name { $1 = $2 = ""; print }' <<<"$runs")
  if [[ $row == *" scoreboard "* ]]; then
    read -ra flags <<<"${row%% -- *} ${DRAWS:-} --json -- $(sed -n 's/.* -- //p' <<<"$row")"
  else
    read -ra flags <<<"$row --seed $RANDOM --json"
  fi
  read -ra more <<<"${FLAGS:-}"
  status=0 SECONDS=0
  timeout --foreground "${LIMIT_S:-0}" "${HOPCHECK:-target/release/hopcheck}" "${flags[@]}" \
    --dir "$out" "${more[@]}" >"$out/$name.jsonl" || status=$?
  summary=$(jq -rsf "$(dirname "$0")/summary.jq" "$out/$name.jsonl") || summary=unreadable
  echo "$name (${flags[*]} ${more[*]}): $summary; exit $status after $SECONDS s" |
    tee -a "$out/summary.txt"
  # 3 only means that some answer was unknown, as some are in a timed wave.
  ((status == 0 || status == 3)) || worst=1
done
exit "$worst"
