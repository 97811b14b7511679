"""When every source falls silent, the time that they had agreed on gives way to the leader's
wrong clock.

The leader's clock is 8 s behind the switches', and they have outvoted it. In an outage of 4 s,
a points at b for a moment and goes back. Seconds later a controller points b at a, so there
never is a loop. That untimed change is dated before a's reports. In the control the leader's
clock is right.
"""

import threading
import time

from scene import main, need, now_us, out, route

NETWORK = {
    "switches": [{"name": it, "edge_ports": ["h"]} for it in "abcde"],
    "links": [["a", "x", "b", "x"]],
}
DST = "10.1.0.0/24"
BASE = [{"switch": it, "ops": [route(DST, out("h"))]} for it in "abcde"]


def play(cluster, control):
    cluster.open(NETWORK, BASE)
    watched = cluster.watch("--from", "0")
    seqs, is_heard = dict.fromkeys("acde", 0), threading.Event()

    def clock():
        return now_us() + (0 if control else 8_000_000)

    def keep_reporting():
        while not cluster.closing.wait(0.01):
            if is_heard.is_set():
                lines = [{"switch": it, "seq": seq, "time_us": clock()} for it, seq in seqs.items()]
                cluster.call("progress", lines)

    def install(port):
        seqs["a"] += 1
        ops = [route(DST, out(port))]
        return {"switch": "a", "seq": seqs["a"], "time_us": clock(), "ops": ops}

    is_heard.set()
    threading.Thread(target=keep_reporting, daemon=True).start()
    time.sleep(12)
    need(cluster.status()["sources"] == 4, "the switches didn't become sources")

    is_heard.clear()
    time.sleep(0.3)
    late = [install("x")]
    time.sleep(0.3)
    late.append(install("h"))
    time.sleep(3.4)
    cluster.report("b", 1, route(DST, out("x")))
    time.sleep(0.3)
    is_heard.set()
    time.sleep(0.3)
    cluster.ask("changes", late)
    time.sleep(4)

    need(len(watched) >= 3, f"watch has only {watched}")
    phantoms = [it for it in watched if it["violations"]]
    return f"a loop that never existed is reported: {phantoms}" if phantoms else None


main(play)
