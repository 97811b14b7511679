"""log3 is down. A whole drill is run apart, with the cluster's own file: the backup is restored as
log1, and all three nodes are started. The real cluster then records changes, on log1 and log2.
log2's machine dies, and the drill's log2 takes its place. log3 comes back, and at first can't
reach log1.

The real log has a later change, and a peer is out of reach, so log3 must keep its data, and go on
with log1 once it reaches that. Control: log3 can reach log1.
"""

import os
import shutil
import time

from scene import require, route, run, until


def drill(cluster):
    """Leaves a whole log of the drill's in `spare`, while the real nodes are stopped."""
    os.mkdir("spare")
    cluster.write("spare/cluster.toml")
    cluster.must("log", "restore", "--config", "spare/cluster.toml", "--name", "log1", "backup")
    cluster.start(*cluster.logs, config="spare/cluster.toml")
    require(until(cluster.leaders, 30), "the drill has no leader")
    require(
        until(lambda: all(it.get("caught_up") for it in cluster.log_status().values()), 30),
        "the drill isn't whole",
    )
    time.sleep(1)
    cluster.stop(*cluster.logs)


def main(cluster, is_control):
    cluster.begin()
    cluster.must("log", "backup", "--config", "cluster.toml", "backup")
    cluster.stop(*cluster.logs, *cluster.others)
    drill(cluster)
    cluster.start()
    require(until(cluster.is_whole, 40), "the cluster didn't resume")
    cluster.stop("log3")
    cluster.record([route("a", seq, f"10.1.{seq}.0/24") for seq in range(1, 51)])

    cluster.kill("log2")
    shutil.rmtree("log2")
    os.rename("spare/log2", "log2")
    if not is_control:
        cluster.cut_off("log1", "log2", "log3")
    cluster.start("log2", "log3")
    time.sleep(4)
    cluster.heal()
    time.sleep(3)
    is_set_aside = os.path.exists("log3/log/set-aside")
    print("set aside by log3:", is_set_aside, "; leads:", cluster.leaders())
    seqs = until(cluster.seqs, 20)
    print({name: it.get("waiting_for") for name, it in cluster.log_status().items()})
    print("the cut, after 50 acknowledged changes of a:", seqs)
    return is_set_aside or (seqs or {}).get("a") != 50


run(main)
