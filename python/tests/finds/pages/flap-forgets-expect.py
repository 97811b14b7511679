"""An expected null route pages for good once its prefix's owner has had a brief flap.

While the owner's port is down nothing delivers the prefix, so the root cause clears. It comes back
with no `expect`. The control has no flap.
"""

import time

from scene import Cluster, change, loss, main, need, port, rule, towards_c

PREFIX = "10.1.0.0/24"


def play(binary, control):
    with Cluster(binary) as cluster:
        cluster.boot(*towards_c(PREFIX))
        pager = cluster.page("3s")
        cluster.submit(change("a", 1, rule(PREFIX, "discard"), expect=loss(PREFIX)))
        time.sleep(5)
        need(not pager.news, "the null route doesn't page")
        if not control:
            flap = change("c", 1, port("h", False)), change("c", 2, port("h", True))
            cluster.submit(*flap, codes=(1,))
        time.sleep(10)
        if pager.firing():
            return f"only the expected null route stands, but: {pager.news}"
    return None


main(play)
