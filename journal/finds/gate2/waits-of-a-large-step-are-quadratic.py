"""Each first `wait` for a line of an atomic step logs the facts of all its lines that were waited for before.

One gated atomic step of 24,000 lines. All but 1,500 are waited for in one call, and the rest one by one.
--control: the lines aren't one step.
"""
from scene import *
N, K = 24000, 1500
up()
lines = [route(f"leaf{1 + i % 2}", f"10.{100 + i // 250}.{i % 250}.0/24", ["up1"]) for i in range(N)]
code, got = http("/v1/changes?if_safe=true&key=k" + "&atomic=true" * (not CONTROL), lines, timeout=60)
need(all(it.get("recorded") for it in got), got[0])
names = [{"switch": it["switch"], "seq": it["seq"]} for it in got]
pid = leader()["pid"]
written = lambda: int(dict(it.split(": ") for it in open(f"/proc/{pid}/io"))["wchar"])
http("/v1/wait", names[K:], timeout=60)
time.sleep(1)
before, began = written(), time.time()
states = {http("/v1/wait", [it])[1][0]["install"] for it in names[:K]}
each = (written() - before) // K
print(f"{K} waits took {time.time() - began:.1f} s, and the leader wrote {each} bytes for each", states)
verdict(each > 50000, "the log grows with the square of the step")
