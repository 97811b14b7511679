#!/usr/bin/env bash
# Runs the benchmarks of docs/performance.md, keeps each one's JSON in OUT/NAME.jsonl, and prints a
# line for each, which OUT/summary.txt keeps too. It needs jq.
#
#   scripts/measure.sh OUT [NAME...]
#   scripts/measure.sh --list
#
# With no names it runs all but `regions`. Each run draws its own seed. HOPCHECK names the program,
# LIMIT_S ends a run that takes longer, and FLAGS adds to or overrides every run's flags, as in
# FLAGS='--seed 7 --scale 0.1'.
set -euo pipefail

runs='wave           larkspur --seconds 120
mesh           mesh --seconds 120
timed          larkspur --timed --seconds 30
timed-kill     larkspur --timed --seconds 30 --kill leader
kill-verifier  larkspur --seconds 12 --kill verifier
pause-verifier larkspur --seconds 12 --pause verifier
cut-verifier   larkspur --seconds 12 --cut-off verifier
kill-leader    larkspur --seconds 9 --kill leader
pause-leader   larkspur --seconds 9 --pause leader
cut-leader     larkspur --seconds 9 --cut-off leader
kill-gateway   larkspur --seconds 9 --kill gateway
pause-gateway  larkspur --seconds 9 --pause gateway
cut-gateway    larkspur --seconds 9 --cut-off gateway
storms         larkspur --storm drain --storm hot-prefix --storm default-route --storm wide-acl
sweep          larkspur --job sweep --rate 62500 --seconds 3
sweep-broad    larkspur --job sweep --rate 25000 --seconds 3 --broad 0.001
churn          larkspur --job churn
restart        larkspur --job restart --seconds 2
engine         peer --job engine --seconds 10
gate           larkspur --seconds 15 --if-safe
dry-runs       larkspur --seconds 15 --dry-runs 300
intents        larkspur --seconds 15 --intents 10000
overlay        overlay --seconds 15
wan            wan --seconds 10
no-aggregates  no-aggregates --seconds 10
ipv6-only      ipv6-only --seconds 10
many-vrfs      many-vrfs --seconds 10
regions        five-regions --rate 100000 --seconds 30'

if [[ ${1:-} == --list ]]; then
  echo "$runs"
  exit
fi
out=${1:?usage: scripts/measure.sh OUT [NAME...]}
shift
names=("$@")
if ((${#names[@]} == 0)); then
  mapfile -t names < <(awk '$1 != "regions" { print $1 }' <<<"$runs")
fi

flags_of() { awk -v name="$1" '$1 == name { $1 = ""; print }' <<<"$runs"; }
for name in "${names[@]}"; do
  [[ -n $(flags_of "$name") ]] || { echo "$name is not a benchmark; see --list" >&2; exit 2; }
done

mkdir -p "$out"
worst=0
for name in "${names[@]}"; do
  read -ra flags <<<"$(flags_of "$name") --seed $RANDOM ${FLAGS:-}"
  status=0 SECONDS=0
  timeout --foreground "${LIMIT_S:-0}" "${HOPCHECK:-target/release/hopcheck}" bench --json \
    --dir "$out" "${flags[@]}" >"$out/$name.jsonl" || status=$?
  summary=$(jq -rsf "$(dirname "$0")/summary.jq" "$out/$name.jsonl") || summary=unreadable
  echo "$name (${flags[*]}): $summary; exit $status after $SECONDS s" | tee -a "$out/summary.txt"
  # 3 only means that some answer was unknown, as some are in a timed wave.
  ((status == 0 || status == 3)) || worst=1
done
exit "$worst"
