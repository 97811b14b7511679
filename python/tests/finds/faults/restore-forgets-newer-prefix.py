"""A prefix that was added after the backup is lost, and pages. After a restore and every resync its
alert is resolved, though it is still lost. In the control the prefix is in the backup.
"""

import shutil
import time

from desk import Desk, subnet, withdraw
from scene import main, need, route

P, Q = "10.1.1.0/24", "10.1.2.0/24"


def play(cluster, control):
    def backup():
        done = cluster.run("log", "backup", "--config", cluster.config, str(cluster.folder / "bk"))
        need(done.returncode == 0, done.stderr)

    def restore():
        for it in list(cluster.processes):
            cluster.stop(it)
        shutil.rmtree(cluster.folder / "log1")
        done = cluster.run(
            "log",
            "restore",
            "--config",
            cluster.config,
            "--name",
            "log1",
            str(cluster.folder / "bk"),
        )
        need(done.returncode == 0, done.stderr)
        for it in cluster.ports:
            cluster.start(it)
            time.sleep(0.5)
        cluster.await_whole()

    def resync(switch, base, *more):
        ops = [op for it in base if it["switch"] == switch for op in it["ops"]]
        desk.do(switch, {"op": "clear"}, route("10.0.0.0/8", "discard"), *ops, *more, resync=True)

    base = subnet(P) + subnet(Q)
    desk = Desk(cluster, base if control else subnet(P))
    backup()
    for line in subnet(Q):
        desk.do(line["switch"], *line["ops"])
    desk.do("leaf1", withdraw(Q))
    desk.paged()
    time.sleep(2)
    restore()
    need(desk.settled(5), "it was resolved before the resyncs")
    resync("leaf1", base, withdraw(Q))
    for switch in ("leaf2", "leaf3", "spine1", "spine2"):
        resync(switch, base)
    return desk.must_page("10.1.2.1")


main(play)
