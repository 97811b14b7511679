"""log3 is given a new address under its old name, while its old process runs. log1 has been
restarted with the new file, and log2 hasn't yet. Then the network splits, and log1 dies.

Nothing acknowledged may be lost, though it is right to acknowledge nothing. Control: the old
process is stopped first.
"""

import time

from scene import require, route, run, until


def main(cluster, is_control):
    cluster.begin()
    cluster.record([route("b", 1, "10.0.0.0/24")])
    cluster.write("new.toml", labels={"log3": "log4"})
    cluster.stop("log1")
    cluster.start("log1", config="new.toml")
    if is_control:
        cluster.stop("log3")
    cluster.start("log3", config="new.toml", label="log4")
    time.sleep(3)
    for name in ("log1", "log4", "gateway1", "verifier1", "verifier2"):
        cluster.cut_off(name, "log2", "log3")
    time.sleep(3)
    print("leaders, by the old file:", cluster.leaders())
    lines = [route("a", seq, f"10.1.{seq}.0/24") for seq in range(1, 51)]
    answers = cluster.run("submit", "-", lines=lines, seconds=15)[1]
    acknowledged = sum(bool(it.get("position")) for it in answers)
    cluster.kill("log1")
    cluster.heal()
    time.sleep(3)
    if not (seqs := until(cluster.seqs, 10)):
        cluster.start("log1", config="new.toml")
        seqs = require(until(cluster.seqs, 20), "there is no leader")
    print(f"the cut, after {acknowledged} acknowledged changes of a:", seqs)
    return seqs.get("a", 0) < acknowledged


run(main)
