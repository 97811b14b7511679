"""This build's clients and agent against a cluster of OLD, and real shuts, which the agent must confirm at once."""
import lab; from lab import *
NEW = lab.H; fabric(); lab.H = os.environ.get("OLD", NEW); cluster(); lab.H = NEW; agents("leaf1")
base = [json.loads(it) for it in open("model/base.jsonl")]; ops = [{"op": "clear"}] + [op for it in base if it["switch"] == "leaf2" for op in it["ops"] if op["op"] == "set_route"]
for seq, flags in enumerate([(), ("--atomic",)], 1):
    r = hc("submit", *flags, "-", input=json.dumps({"switch": "leaf2", "seq": seq, "resync": True, "ops": ops}) + "\n", timeout=10); print(flags, r.returncode, r.stdout[:60], r.stderr[:100])
sys.path.insert(0, os.environ["PYSRC"]); from hopcheck import Client
print(Client().submit([{"switch": "leaf2", "seq": 3, "resync": True, "ops": ops}])[0].result)
for i in range(3):
    x = passed("leaf1", route(f"10.50.{i}.0/24", "host")); hc("wait", "leaf1", str(x)); sh("leaf1", f"ip route add 10.50.{i}.0/24 via 10.1.1.10"); time.sleep(.5); print(hc("wait", "leaf1", str(x)).stdout[:40])
x = passed("leaf1", {"op": "set_port", "port": "up2", "up": False}, expect=[{"kind": "black_hole", "match": {"dst": it}} for it in ("10.0.0.0/8", "fd00::/8")]); hc("wait", "leaf1", str(x)); sh("leaf1", "ip link set up2 down"); time.sleep(.7); print("shut:", hc("wait", "leaf1", str(x)).stdout[:40])
print(log("leaf1")[-300:])
