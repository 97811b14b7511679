#!/usr/bin/env bash
# Measures a wave while every node in turn goes from one program to another, and the format is raised.
#
#   scripts/measure-upgrade.sh OLD NEW FOLDER PORT [OPTIONS OF `hopcheck gen`]
#
# FOLDER must be new. The wave must outlast the upgrade. It needs jq.
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2") port=$4
mkdir "$3" && cd "$3" && shift 4
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT

"$old" gen larkspur --out workload "$@" >/dev/null
"$old" up --dir cluster --network workload/network.json --port "$port" >up.out 2>/dev/null &
until grep -q ^ready up.out; do sleep 0.1; done
server=$(awk '/^ready/ { print $NF }' up.out)
"$old" bench larkspur --server "$server" "$@" &
bench=$!

await() {
  until "$old" status --json --server "$server" | jq -en "input | $1" >/dev/null; do
    kill -0 "$bench" || { echo "the wave has ended before the upgrade" >&2; exit 2; }
    sleep 0.2
  done
}

await '.position > 0 and .redundant'
SECONDS=0
while read -r -a node; do
  sleep 1
  kill "${node[1]}"
  while kill -0 "${node[1]}" 2>/dev/null; do sleep 0.02; done
  "$new" "${node[@]:3}" 2>>"cluster/logs/${node[0]}.log" &
  await ".redundant and all(.nodes[]; .caught_up) and .format < (.nodes[] | select(.name == \"${node[0]}\").newest_format)"
  echo "${node[0]} is upgraded after $SECONDS s"
done < <(jq -r '.[] | [.name, .pid] + .command | join(" ")' cluster/nodes.json)
"$new" log raise-format --config cluster/cluster.toml
wait "$bench"
