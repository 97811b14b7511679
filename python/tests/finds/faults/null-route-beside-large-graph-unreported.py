"""A null route two hops from the start, for a host whose graph is past the new limit, is in no
verdict (not even `suspected`), no audit and no page. The last release says `unsafe` in
seconds, lists it and pages.
"""

import json

from scene import HOST, Pager, fabric, main, need, route, wait_for


def play(cluster, control):
    network, base, _ = fabric(3 if control else 13, joined=True)
    cluster.open(network, base, "shards = 1")
    pager = Pager()
    need(
        cluster.run("alerts", "--webhook", pager.url, "--after", "1s").returncode == 0, "no alerts"
    )
    change = {"switch": "spine", "seq": 1, "ops": [route(HOST, "discard")]}
    verdict = cluster.ask("changes", [change], timeout=300)[0]
    print(verdict["result"], verdict.get("reason"), "suspected:", len(verdict.get("suspected", [])))

    def fires(text):
        return any(text in json.dumps(it) for it in pager.faults())

    # A later outage shows that paging has caught up.
    cluster.report("tor2", 1, route("10.1.1.7", "discard"))
    need(wait_for(lambda: fires("10.1.1.7"), 240), "a later outage didn't page")
    print("faults:", [it.get("cause", it) for it in cluster.ask("faults", timeout=300)])
    if not wait_for(lambda: fires(HOST), 60):
        return "the host's null route pages nobody"


main(play)
