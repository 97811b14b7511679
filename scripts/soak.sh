#!/usr/bin/env bash
# Compares the engine with the from-scratch checker on every generator in turn, with fresh seeds.
#
#   cargo build --profile soak -p hopcheck-compare
#   scripts/soak.sh target/soak/hopcheck-compare FOLDER MINUTES
#
# FOLDER gets each failing case, shrunk, and a line in steps.txt for each run. A round of all the
# generators takes about eight minutes. The exit status is 1 if any run failed.
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
compare=$(realpath "$1")
end=$((SECONDS + $3 * 60))
mkdir -p "$2"
cd "$2"
ln -sfn "$root/crates/compare/tests/cases" kept
ln -sfn "$root/crates/compare/tests/scenes" scenes

# Seconds, and arguments. Those that have caught the most bugs get the most time.
runs=(
    "40 --around kept --verdicts-only"
    "30 --around kept --verdicts-only --focus"
    "30 --around kept --verdicts-only --nested"
    "30 --around kept --verdicts-only --thorough"
    "30 --scenes scenes --verdicts-only --thorough"
    "15 --chains --verdicts-only --thorough"
    "5 --chains --local"
    "30 --rollouts --verdicts-only --no-intents"
    "10 --rollouts --verdicts-only --no-intents --nested"
    "15 --rollouts --verdicts-only --no-intents --focus"
    "20 --around kept"
    "20 --rollouts"
    "15 --dense --verdicts-only"
    "5 --dense"
    "15 tiers.py"
    "10 --rollouts --verdicts-only --few-u-turns"
    "10 --rollouts --verdicts-only --only-rewrites"
    "10 --rollouts --verdicts-only --longer 6"
    "5 --rollouts --marks"
    "5 --rollouts --low-limits"
    "5 --low-budget"
    "10 --around kept --low-budget"
    "10 --probing --verdicts-only"
    "10 --tiers"
    "5 --handovers"
    "10 --tenants"
    "10 --tenants --verdicts-only --no-intents --focus"
    "5 --local"
    "5 --local --tenants"
    "10"
    "5 --waves 0 --changes 60"
    "5 --large --verdicts-only"
)

run() {
    local seconds=$1 from=$2
    shift 2
    if [ "${1-}" = tiers.py ]; then
        seq "$from" 100000 $((from + 100000 * $(nproc) - 1)) |
            RAYON_NUM_THREADS=1 xargs -P 0 -I SEED \
                python3 "$root/experiments/operators/tiers.py" "$compare" SEED "$seconds"
    else
        "$compare" --seconds "$seconds" --from "$from" --failures 3 --out . "$@"
    fi
}

status=0
for ((turn = 0; SECONDS < end; turn++)); do
    read -ra words <<<"${runs[turn % ${#runs[@]}]}"
    from=$((SRANDOM * 100000))
    outcome=agreed
    if ! run "${words[0]}" "$from" "${words[@]:1}" >run.log 2>&1; then
        cp run.log "failed-$from.log"
        outcome=FAILED status=1
    fi
    steps=$(awk 'NF == 2 && $2 == "steps" { sum += $1 } END { print sum + 0 }' run.log)
    echo "$steps $outcome --from $from ${words[*]:1}" | tee -a steps.txt
done
awk '{ sum += $1 } END { print sum, "steps in all" }' steps.txt
exit "$status"
