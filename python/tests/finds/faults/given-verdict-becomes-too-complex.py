"""A verdict is given before it is stored. A graph's size counts the ACL entries that weren't
cached, so after a restart the same change is decided again on cold caches, and is
`too_complex`.
"""

import json
import subprocess
import time

from scene import HOST, as_lines, fabric, main, need, out, route, wait_for


def tables(width):
    network, base, _ = fabric([width, 6, 6, 6, 3], joined=True)
    acl = [
        {
            "op": "set_filter",
            "id": f"a{it}",
            "priority": 1,
            "action": "deny",
            "stage": "out",
            "ports": ["out99"],
            "match": {"dst": HOST, "dport": 1000 + it},
        }
        for it in range(35_000)
    ]
    return network, [*base, {"switch": "m0", "ops": acl}]


def change(seq):
    ports = ["maze"] if seq % 2 else ["up", "maze"]
    return {"switch": "tor1", "seq": seq, "ops": [route(HOST, out(*ports))]}


def offline(cluster, width):
    network, base = tables(width)
    files = [cluster.folder / it for it in ("n.json", "b.jsonl")]
    files[0].write_text(json.dumps(network))
    files[1].write_text(as_lines(base))
    command = [cluster.binary, "check", "--json", "--network", files[0], "--base", files[1], "-"]
    text = as_lines([change(1)])
    done = subprocess.run(command, input=text, text=True, capture_output=True, timeout=200)
    results = [json.loads(it)["result"] for it in done.stdout.splitlines()]
    print(width, results, done.stderr[:200])
    return results


def play(cluster, control):
    # The narrowest row of switches that is too complex on cold caches.
    low, high = 128, 160
    while high - low > 1:
        middle = (low + high) // 2
        low, high = (low, middle) if offline(cluster, middle)[0] == "unknown" else (middle, high)
    cluster.open(*tables(low - 20 if control else high), "shards = 1", wired=True)
    for seq in range(7, 22, 7):
        for earlier in range(seq - 6, seq):
            print(cluster.ask("changes", [change(earlier)], timeout=100)[0]["result"], end=" ")
        time.sleep(3)
        leader = need(cluster.status(), "no status")["leader"]
        # Log nodes are 20 ms apart. The leader and the verifiers die just after the verdict.
        cluster.wires.delay = 0.02
        first = cluster.ask("changes", [change(seq)], timeout=100)[0]
        cluster.wires.apart = {leader}
        for name in [leader, *cluster.verifiers]:
            cluster.stop(name)
        time.sleep(1)
        cluster.wires.apart, cluster.wires.delay = set(), 0
        need(wait_for(cluster.status, 60), "no new leader")
        for name in [leader, *cluster.verifiers]:
            cluster.start(name)
        cluster.await_whole()
        again = cluster.ask("changes", [change(seq)], timeout=100)[0]
        gist = [(it["result"], it.get("reason"), it["position"]) for it in (first, again)]
        print(gist)
        if gist[0] != gist[1]:
            return f"the change got {gist[0]}, and {gist[1]} when it was sent again"


main(play)
