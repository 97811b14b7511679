"""A cluster grows from one log node to three by the manual's steps, and every machine has the new
file. Then log1 dies. The other two elect a leader, so the cluster should go on.

Control: the gateway and the verifiers are restarted after the growth, which the manual says they
needn't be.
"""

import time

from scene import require, route, run, until


def main(cluster, is_control):
    cluster.begin(logs=1)
    for name in ("log2", "log3"):
        cluster.logs.append(name)
        cluster.write()
        cluster.start(name)
        cluster.must("log", "members", "--config", "cluster.toml")
    if is_control:
        cluster.stop(*cluster.others)
        cluster.start(*cluster.others)
    require(until(cluster.is_whole, 30), "the cluster didn't become whole")
    cluster.record([route("a", 1, "10.1.1.0/24")])
    time.sleep(10)

    cluster.kill("log1")
    print("leads:", require(until(cluster.leaders, 30), "the others elected no leader"))
    answer = cluster.first("submit", "-", lines=[route("a", 2, "10.1.2.0/24")], seconds=30)
    print("the next change:", answer or "no answer in 30 s")
    return answer.get("result") != "safe"


run(main)
