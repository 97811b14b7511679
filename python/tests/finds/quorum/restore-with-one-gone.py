"""One of three log nodes is gone for good, and a backup is restored by the manual's steps.

R4: the other sets its data aside, and a majority is enough. Control: the third node is there.
"""

import shutil

from scene import route, run, until


def main(cluster, is_control):
    cluster.begin()
    cluster.record([route("a", 1, "10.1.1.0/24")])
    cluster.must("log", "backup", "--config", "cluster.toml", "backup")
    cluster.record([route("a", 2, "10.1.2.0/24")])
    cluster.stop(*cluster.logs)
    shutil.rmtree("log1")
    cluster.must("log", "restore", "--config", "cluster.toml", "--name", "log1", "backup")
    cluster.start(*cluster.logs[: 3 if is_control else 2])
    seqs = until(cluster.seqs, 25)
    print({name: it.get("waiting_for") for name, it in cluster.log_status().items()})
    print("the cut:", seqs)
    return (seqs or {}).get("a") != 1


run(main)
