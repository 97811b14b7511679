#!/bin/bash
# Times what operators wait for, on a full-size `larkspur` cluster during the wave.
#
#   scripts/measure-operators.sh BINARY whatif [SEED]    every link and switch, and the wave's waits meanwhile
#   scripts/measure-operators.sh BINARY pod [SEED]       the first row of `status`, as a pod dies 3 s into the wave
#
# SCALE, WAVE_S and PORT alter the size, the what-if's wave and the cluster's first port.
set -u
hopcheck=$1 seed=${3:-1} port=${PORT:-17400} out=$(mktemp -d)
trap 'rm -r "$out"' EXIT
export HOPCHECK_SERVER=127.0.0.1:$port
case $2 in
    whatif) wave=(--seconds "${WAVE_S:-70}") ;;
    pod) wave=(--incident pod) ;;
esac
env -u HOPCHECK_SERVER "$hopcheck" bench larkspur --scale "${SCALE:-1}" --seed "$seed" --port "$port" \
    --recheck 0 --patience-s 10 "${wave[@]}" >"$out/bench" 2>&1 &
bench=$!
until "$hopcheck" status 2>/dev/null | grep -q '^Position [1-9]'; do
    kill -0 $bench 2>/dev/null || { cat "$out/bench"; exit 2; }
    sleep 0.2
done
echo "The wave began after $SECONDS s."
start=$(date +%s%3N)
since() { echo "$(($(date +%s%3N) - start)) ms"; }
if [ "$2" = whatif ]; then
    sleep 3
    start=$(date +%s%3N)
    "$hopcheck" whatif --each link --each switch 2>&1 | tail -2
    echo "what-if: $(since)"
else
    while kill -0 $bench 2>/dev/null; do
        row=$("$hopcheck" status 2>/dev/null | head -1 | sed 's/, since [^(]*/ /')
        [ "$row" = "${last:-}" ] || echo "$(since): $row"
        last=$row
        sleep 0.3
    done
fi
wait $bench
grep -iE 'p99|wrong|unanswered|missing' "$out/bench" | cut -c1-160 | head -6
