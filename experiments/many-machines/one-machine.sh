#!/usr/bin/env bash
# Plays waves against a cluster on this machine, and prints the waits and each kind of thread's cores
# during the last four seconds of each stage.
#
#     one-machine.sh HOPCHECK MANY_MACHINES SCALE BROAD RATE:SECONDS...
set -eu
hopcheck=$1 player=$2 scale=$3 broad=$4
shift 4
here=$(dirname "$0") dir=$(mktemp -d) port=${PORT:-24000} lead=${LEAD:-25}
"$player" - - larkspur "$scale" network > "$dir/network.json"
"$hopcheck" up --dir "$dir/cluster" --network "$dir/network.json" --port "$port" > "$dir/up" 2>&1 &
up=$!
trap 'kill $up; wait $up; rm -r "$dir"' EXIT
until grep -q ^ready "$dir/up"; do kill -0 $up; sleep 0.2; done
server=127.0.0.1:$port,127.0.0.1:$((port + 1))
"$player" "$server" - larkspur "$scale" load
ticks() {
    for node in $(pgrep -P $up); do cat /proc/"$node"/task/*/stat 2>/dev/null || true; done |
        awk -v sign="$1" '{ gsub(/[()]|-?[0-9]+\)/, "", $2); print $2, sign * ($14 + $15) }'
}
at=$(($(date +%s) + lead))
POOLED=1 "$player" "$server" - larkspur "$scale" 0 1 8 $at "$broad" "$@" > "$dir/waits" &
playing=$!
for stage in "$@"; do
    at=$((at + ${stage#*:}))
    sleep "$(awk "BEGIN { print $at - 4 - $(date +%s.%N) }")"
    { ticks -1; sleep 3.8; ticks 1; } | awk -v stage="$stage" '{ sum[$1] += $2 } END {
        printf "%s", stage; for (it in sum) if (sum[it] > 20) printf " %s %.2f", it, sum[it] / 380; print "" }'
done
wait $playing
python3 "$here/sum.py" 5 "$dir/waits"
