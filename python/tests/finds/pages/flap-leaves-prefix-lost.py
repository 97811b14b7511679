"""An alert is resolved when its change is undone, although one of its prefixes is still lost.

A host port goes down, which loses two prefixes and pages. The router withdraws one of their routes,
which is safe since nothing delivers it. The port comes back, but that route doesn't. The control
withdraws the witness's route instead of the other one, and the alert goes on.
"""

import time

from scene import Cluster, change, main, need, port, rule, towards_c, unroute, until

PREFIXES = ["10.1.0.0/24", "10.2.0.0/24"]


def play(binary, control):
    with Cluster(binary) as cluster:
        cluster.boot(*towards_c(*PREFIXES), change("c", 0, rule("10.0.0.0/8", "discard")))
        pager = cluster.page()
        verdict = cluster.submit(change("c", 1, port("h", False)), codes=(1,))[0]
        until(pager.firing, "the outage pages")
        is_first = verdict["violations"][0]["header"]["dst"].startswith("10.1.")
        lost = PREFIXES[0] if is_first == control else PREFIXES[1]
        cluster.submit(change("c", 2, unroute(lost)), change("c", 3, port("h", True)))
        time.sleep(8)
        need(cluster.ends("a", lost) == {"discard"}, f"{lost} is still lost")
        if not pager.firing():
            return f"{lost} has been lost since c #1, and nothing fires: {pager.news}"
    return None


main(play)
