"""While the sources outvote a leader's fast clock, an untimed change is still dated by that
clock.

The switches' clocks agree, and the leader's is 8 s ahead of them. The switches become sources
one by one. A gated change takes a's route off b, and half a second later b points at a: there
never is a loop. Then a reports a harmless change. In the control the leader's clock is right.
"""

import threading
import time

from scene import main, need, now_us, out, route, wait_for

NAMES = "abcd"
NETWORK = {
    "switches": [{"name": it, "edge_ports": ["h"]} for it in NAMES],
    "links": [["a", "x", "b", "x"]],
}
DST = "10.1.0.0/24"
BASE = [{"switch": it, "ops": [route(DST, out("x" if it == "a" else "h"))]} for it in NAMES]


def play(cluster, control):
    cluster.open(NETWORK, BASE)
    watched = cluster.watch("--from", "0")
    seqs, lock = {}, threading.Lock()

    def clock():
        return now_us() - (0 if control else 8_000_000)

    def keep_reporting():
        while not cluster.closing.wait(0.01):
            with lock:
                lines = [{"switch": it, "seq": seq, "time_us": clock()} for it, seq in seqs.items()]
            cluster.call("progress", lines)

    def install(switch, op):
        with lock:
            seqs[switch] += 1
            line = {"switch": switch, "seq": seqs[switch], "time_us": clock(), "ops": [op]}
        return cluster.ask("changes", [line], deadline_ms=20_000)[0]

    threading.Thread(target=keep_reporting, daemon=True).start()
    for name in NAMES:
        with lock:
            seqs[name] = 0
        time.sleep(0.3)
    time.sleep(10)
    need(wait_for(lambda: not cluster.status()["blind_spots"], 10), "some switch is stale")

    home = {"switch": "a", "seq": 1, "ops": [route(DST, out("h"))]}
    need(cluster.ask("changes", [home], if_safe=True)[0].get("recorded"), "it wasn't recorded")
    with lock:
        seqs["a"] = 1
    time.sleep(0.5)
    turn = install("b", route(DST, out("x")))
    began = time.monotonic()
    install("a", route("10.9.0.0/24", "deny"))
    took = time.monotonic() - began
    time.sleep(10 - min(took, 7))

    wrong = [f"a's harmless change took {took:.1f} s"] if took > 3 else []
    wrong += [f"a phantom: {it}" for it in [turn, *watched] if it["violations"]]
    return "; ".join(wrong) or None


main(play)
