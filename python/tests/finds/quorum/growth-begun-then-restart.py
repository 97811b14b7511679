"""A cluster of one log node is to grow, so log2 is put in the file. Before that has ever started,
log1 restarts. It is the only voter, and all that was acknowledged is on its disk.

It should go on. Control: the file hasn't been edited.
"""

from scene import route, run, until


def main(cluster, is_control):
    cluster.begin(logs=1)
    cluster.record([route("a", 1, "10.0.0.0/24")])
    if not is_control:
        cluster.write(logs=["log1", "log2"])
    cluster.kill("log1")
    cluster.start("log1")
    seqs = until(cluster.seqs, 15)
    print(seqs, cluster.log_status()["log1"].get("waiting_for"))
    return not seqs


run(main)
