#!/usr/bin/env bash
# Fails unless the changes in $1 end in a safe state and can be put in a safe order.
# Writes ordered.jsonl, junit.xml and report.md into the current folder.
#
# good.jsonl moves a prefix from spine1 to spine2. bad.jsonl forgets spine2's route.
# stuck.jsonl ends well, but its `after` asks for the route to be used before it is there.
set -euo pipefail
here=$(dirname "$0")
state=(--network "$here/network.json" --base "$here/base.jsonl")

rm -f ordered.jsonl
hopcheck check "${state[@]}" --atomic --junit junit.xml --markdown report.md "$1"

# The end state is safe, but there may still be no safe way to it.
if plan=$(hopcheck plan "${state[@]}" "$1"); then
    echo "$plan" > ordered.jsonl
else
    status=$?
    { printf '## hopcheck: failed\n\n'; sed 's/^/    /' <<< "$plan"; } | tee report.md
    exit "$status"
fi
