"""Two controllers shut the two ends of an idle link. When the first is installed, the second port loses its carrier, and its agent confirms the second shut.
Python's `deploy` then returns a verdict that has `passed`, and never calls `install`. The port isn't shut. --control shuts another link's port."""
from lab import *
from hopcheck import Client
fabric(); cluster(); agents(*ROUTERS)
def shut(switch, port, link):
    nets = [f"10.2.{link}.0/24", f"fd02:{link}::/64"]
    return {"switch": switch, "ops": [{"op": "set_port", "port": port, "up": False}], "expect": [{"kind": "black_hole", "match": {"dst": it}} for it in nets + ["10.1.0.0/16", "fd01::/32"]]}
is_clear, called = threading.Event(), []
def first(_): is_clear.set(); time.sleep(2); sh("leaf1", "ip link set up2 down"); time.sleep(3); sh("leaf1", "ip route add 10.1.2.0/25 via 10.2.11.1")
change = shut("leaf1", "up2", 12); change["ops"].append(route("10.1.2.0/25", "up1"))  # So that it stays pending for a while.
threading.Thread(target=lambda: print("first:", Client().deploy(change, first).passed), daemon=True).start()
need(is_clear.wait(10), "the first isn't clear")
port, link = ("dn2", 22) if CONTROL else ("dn1", 12)
v = Client().deploy(shut("spine2", port, link), lambda _: called.append(sh("spine2", f"ip link set {port} down")))
need(v.passed, str(v))
print("passed:", v.passed, "install called:", bool(called), sh("spine2", f"ip -br link show {port}"))
finish(called)
