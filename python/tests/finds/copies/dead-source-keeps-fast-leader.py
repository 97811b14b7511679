"""One silent source in five keeps the others from outvoting a leader's fast clock.

The leader's clock is an hour ahead of the switches'. Switch e is dead, and the leader changes.
All four live switches are then stale for good, so their prompt reports are `unchecked`, and the
gate passes nothing. In the control e lives.
"""

import threading
import time

from scene import main, need, now_us, out, route, wait_for

NAMES = "abcde"
NETWORK = {
    "switches": [{"name": it, "edge_ports": ["h"]} for it in NAMES],
    "links": [["a", "x", "b", "x"]],
}
DST = "10.1.0.0/24"
BASE = [{"switch": it, "ops": [route(DST, out("x" if it == "a" else "h"))]} for it in NAMES]


def clock():
    return now_us() - 3_600_000_000


def play(cluster, control):
    cluster.open(NETWORK, BASE)
    seqs = dict.fromkeys(NAMES, 0)

    def keep_reporting():
        while not cluster.closing.wait(0.01):
            now = clock()
            lines = [{"switch": it, "seq": seq, "time_us": now} for it, seq in list(seqs.items())]
            cluster.call("progress", lines)

    def install(switch, op):
        seqs[switch] += 1
        return cluster.report(switch, seqs[switch], op, time_us=clock())

    threading.Thread(target=keep_reporting, daemon=True).start()
    time.sleep(3)
    if not control:
        del seqs["e"]
    leader = cluster.await_whole()["leader"]
    cluster.stop(leader)
    has_heir = wait_for(lambda: (cluster.status() or {}).get("leader", leader) != leader, 30)
    need(has_heir, "no leader")
    time.sleep(5)

    verdict = install("b", route("10.8.0.0/24", "deny"))
    harmless = {"switch": "c", "seq": 1, "ops": [route("10.9.0.0/24", "deny")]}
    gated = cluster.ask("changes", [harmless], if_safe=True)[0]
    if gated.get("recorded") and not verdict.get("unchecked"):
        return None
    blind = [it["switch"] for it in cluster.status()["blind_spots"]]
    return f"{blind} are blind; a prompt report gets {verdict}, and a harmless change {gated}"


main(play)
