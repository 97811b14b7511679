"""A large change becomes overdue. Each unrelated deploy near it in the log then logs its whole footprint again, twice.
--control: the deploys come while it is still in time.
"""
from scene import *
up()
big = {"switch": "leaf1", "ops": [set_route(f"{20 + i // 62500}.{i // 250 % 250}.{i % 250}.0/24", ["up1"]) for i in range(300000)]}
need(run("submit", "--if-safe", lines=[big], timeout=60)[0] == 0 and run("wait", "leaf1", 1)[0] == 0, "it isn't clear")
time.sleep(5 if CONTROL else 35)
pid = leader()["pid"]
written = lambda: int(dict(it.split(": ") for it in open(f"/proc/{pid}/io"))["wchar"])
before, began = written(), time.time()
for i in range(10):
    seq = gate(route("spine1", f"10.8.{i}.0/24", ["eth3"]))["seq"]
    run("wait", "spine1", seq), run("confirm", "spine1", seq)
each = (written() - before) // 10
print(f"a deploy takes {(time.time() - began) / 10:.2f} s, and the leader writes {each} bytes")
verdict(each > 1e6, "each deploy logs the overdue change again")
