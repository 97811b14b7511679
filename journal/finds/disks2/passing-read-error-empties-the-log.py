"""A read error that passes, at one start, takes a sound log out of service for good (D2, D6, R3).

The first segment gives EIO during one start only. No byte is altered. The start moves it and all later segments to `set-aside`, and
marks the disk as damaged. When the reads work again the node waits for ever, and `log recover` has nothing to recover from.
The last release exits, and comes back whole at its next start. LOGS=3 has three nodes on storage with the same hiccup. --control: no error.
"""
from rig import *
subprocess.run(["cc", "-shared", "-fPIC", "-o", "fault.so", os.path.dirname(os.path.abspath(__file__)) + "/slowdisk.c"], check=True)
c = Cluster(logs=int(os.environ.get("LOGS", 1))).begin()
c.submit([route("leaf1", f"10.1.1.{seq}/32", ["hosts"], seq) for seq in range(1, 21)])
c.stop()
for name in c.logs:
    CONTROL or os.symlink(str(os.stat(f"{name}/log/segments/" + min(os.listdir(name + "/log/segments"))).st_ino), name + ".fault.sector")
    c.procs[name] = spawn([BIN, "node", "--config", "cluster.toml", "--name", name], name + ".out", env={**os.environ, "LD_PRELOAD": DIR + "/fault.so", "DISK_FAULT": f"{DIR}/{name}.fault"})
time.sleep(2)
c.stop()
c.start()
if not c.whole(12):
    say(c.run("log", "status", "--config", "cluster.toml")[1])
    c.stop("log1")
    say("recover:", c.run("log", "recover", "--config", "cluster.toml", "--name", "log1")[1])
    say("lost:", c.run("log", "lost", "log1/log/set-aside", "--after", 0)[1])
    finish(True, "the disk is sound again, and the log doesn't come back")
finish(c.cut().get("position") != 20, "whether all 20 changes are there")
