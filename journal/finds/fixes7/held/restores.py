"""A restore, with all log nodes killed again and again during the first copy. It must go on with no `log recover`, and keep what it acknowledged."""
from rig import *
import random
cluster(TRIANGLE, [rule("c", f"10.{i>>8}.{i&255}.0/24", ["hosts"]) for i in range(20000)]); backup()
for turn in range(7):
    for it in LOGS: stop(it)
    for it in LOGS if turn % 2 == 0 else ["log1"]: shutil.rmtree(it)
    must("log", "restore", "--config", "cluster.toml", "--name", "log1", "backup"); ts = []
    for _ in range(4):
        for it in LOGS: start(it)
        ts.append(round(random.uniform(.1, .9), 2)); time.sleep(ts[-1])
        for it in LOGS: NODES[it].kill()
        for it in LOGS: NODES[it].wait()
    for it in LOGS: start(it)
    ok = until(lambda: status().get("ready") and is_whole(), 25); n = ok and len(routes_of("c")); print(turn, ts, ok, n)
    if n != 20000: os.system("tail -n4 log?.log"); verdict(True, "stuck")
verdict(False, "")
