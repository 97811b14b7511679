"""script BINARY [wipe] [lift]. Routes go behind a deny, and then the log is restored. Prefix 1 is in the backup, 2 is denied there, and 3 is newer."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator9"))
from scene import *
FLAGS, denied = sys.argv[2:], set()
def deny(k): return {"op": "set_filter", "id": f"f{k}", "priority": 9, "match": {"dst": P(k)}, "action": "deny"}
def send(**more): c.must("submit", "-", lines=[w.line("leaf1", **more)], allow=(0, 1, 3)); settle(c)
def paged(): return [k for k in (1, 2, 3) if pages_for(k)]

c, w = paging([1, 2]); send(ops=[deny(2)]); backup(c)
w.set(3, good(3)); settle(c); send(ops=[deny(1), deny(3)])
for k in (1, 2, 3): w.set(k, {}); settle(c)
if "lift" in FLAGS: send(ops=[{"op": "delete_filter", "id": f"f{k}"} for k in (1, 2, 3)])
until(lambda: len(paged()) == 3, 10); before = paged()
say([(it["annotations"]["summary"], it["annotations"]["destinations"], it["annotations"].get("owed")) for it in faults_in(listed())])
c.stop(*c.logs)
if "wipe" in FLAGS: [shutil.rmtree(it) for it in c.logs[1:]]
restore(c); w.resync(*SW[1:])
send(resync=True, time_us=int(time.time() * 1e6), ops=[{"op": "clear"}] + [deny(k) for k in (1, 2, 3) if "lift" not in FLAGS]); settle(c, 8)
finish(paged() != [1, 2, 3], f"before the restore {before} paged, and after it {paged()}: {firing()}")
