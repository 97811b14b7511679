"""An expected loss pages when a safe change gives a part of it another root cause.

An edit removes a host port, and expects the loss of its two prefixes. Their routes are then cleaned
up one at a time. The control deletes both in one change.
"""

import time

from scene import Cluster, change, loss, main, need, towards_c, unroute

PREFIXES = ["10.1.0.0/24", "10.2.0.0/24"]


def play(binary, control):
    with Cluster(binary) as cluster:
        cluster.boot(*towards_c(*PREFIXES))
        pager = cluster.page()
        edit = {"op": "remove_edge_port", "switch": "c", "port": "h"}
        cluster.must("edit", "-", lines=[{"edits": [edit], "expect": loss(*PREFIXES)}])
        time.sleep(4)
        need(not pager.news, "the edit doesn't page")
        cluster.submit(change("c", 1, *map(unroute, PREFIXES if control else PREFIXES[:1])))
        time.sleep(8)
        if pager.firing():
            return f"every loss was expected, but: {pager.news}"
    return None


main(play)
