"""Follows a cluster's fault histories during a wave, and holds them against the faults that it planted.

    hopcheck gen larkspur --seed 14400 --seconds 30 --gzip --out W
    hopcheck up --dir D --network W/network.json --port 7000
    score.py GATEWAY W hopcheck bench larkspur --seed 14400 --seconds 30 --server GATEWAY --recheck 0

A planted fault is a narrow unsafe change, and is mended by its switch's next change of the same rule. It
is scored if no other fault of its kind stands on that switch meanwhile, since two may be one root cause.
"""

import gzip
import json
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from urllib.request import urlopen

gateway, folder, command = sys.argv[1], Path(sys.argv[2]), sys.argv[3:]


def get(path):
    return [json.loads(line) for line in urlopen(f"http://{gateway}/v1/{path}", timeout=300)]


def read(name):
    plain = folder / name
    return map(json.loads, open(plain) if plain.exists() else gzip.open(f"{plain}.gz"))


def change_of(moment):
    return moment.get("switch"), moment.get("seq")


lives, lags = {}, []


def poll():
    latest = get("status")[0]["position"]
    cleared = [it for it in get("faults?quick=true&cleared=true") if "id" in it]
    lives.update({(it["id"], it["opened"]["position"]): it for it in cleared})
    return latest, max((it["cleared"]["position"] for it in cleared), default=0)


wave, seen = subprocess.Popen(command), []
while wave.poll() is None:
    time.sleep(1)
    try:
        latest, tracked = poll()
    except OSError:
        continue
    if seen and latest > seen[-1][1]:
        # The time since the log was where the last fault cleared.
        lags.append(time.time() - max((at for at, position in seen if position <= tracked), default=seen[0][0]))
    seen.append((time.time(), latest))
time.sleep(10)
poll()
standing = get("audit")

homes = {it["name"] for it in get("network")[0]["switches"] if it.get("edge_ports")}
episodes, planted, actions, unsafe = defaultdict(list), {}, {}, set()
for change, label in zip(read("wave.jsonl"), read("labels.jsonl")):
    switch, op = change["switch"], (change["ops"] or [{}])[-1]
    keys = {(it.get("vrf"), it.get("dst"), it.get("id")) for it in change["ops"]}
    for key in keys:
        if episode := planted.pop((switch, key), None):
            episode["mended"] = min(episode["mended"], change["seq"])
    if label["result"] == "unsafe":
        unsafe.add((switch, change["seq"]))
        episode = {"planted": change["seq"], "mended": 1 << 60, "is_scored": not label["broad"]}
        # A handover's loop ends on another switch, and no audit lists a null route at an address's home.
        is_unwanted = op.get("action") == "discard" and switch in homes
        episode["is_scored"] &= not is_unwanted and actions.get((switch, op.get("dst"))) != "deliver"
        planted[switch, (op.get("vrf"), op.get("dst"), op.get("id"))] = episode
        for kind in label["kinds"]:
            episodes[switch, kind].append(episode)
    actions[switch, op.get("dst")] = op.get("action")

old = {(word.strip(","), it["kind"]) for it in standing for word in it["cause"].split()}
told = {(it["kind"], change_of(it["opened"])): it for it in lives.values()}
score = Counter()
for (switch, kind), own in episodes.items():
    for it in own:
        meets = [o for o in own if o["planted"] <= it["mended"] and it["planted"] <= o["mended"]]
        if it["is_scored"] and it["mended"] < 1 << 60 and len(meets) == 1 and (switch, kind) not in old:
            life = told.get((kind, (switch, it["planted"])))
            if not life:
                score["missed"] += 1
            elif change_of(life["cleared"]) != (switch, it["mended"]):
                score["cleared by another change"] += 1
            else:
                score["right"] += 1
print("planted faults:", dict(score))
moments = [life[end] for life in lives.values() for end in ("opened", "cleared")]
vague = sum(bool(it.get("or_before") or it.get("unsure")) for it in moments)
safe = [it for it in lives.values() if it["opened"].get("switch") and change_of(it["opened"]) not in unsafe]
print(f"lives: {len(lives)}; moments that are unsure or vague: {vague}; opened by a safe change: {len(safe)}")
print(f"lag: median {statistics.median(lags):.1f} s, longest {max(lags):.1f} s")
