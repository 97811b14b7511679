"""A ROLLBACK_ON_ERROR batch has the routes for an address and for what another switch translates it to."""
from rig import *
VIP, REAL = "10.9.0.1/32", "10.1.2.7/32"
nat = rule("b", VIP, {"set": {"dst": "10.1.2.7"}})
cluster(TRIANGLE, [rule("a", "0.0.0.0/0", ["to-c"]), rule("b", "0.0.0.0/0", ["to-c"]), rule("c", "0.0.0.0/0", ["hosts"]), nat])
a = P4Switch(ROUTER, [route("0.0.0.0/0", 2)])
proxy([a.config("a", {1: "to-b", 2: "to-c"})], ROUTER_MAPPING, late_write_ms=0, mode="enforce")
c = Controller()
def batch(what, more=0):
    rs = [route(VIP, 1), route(REAL, 2)] + [route(f"11.{i>>16}.{i>>8&255}.{i&255}/32", 2) for i in range(more)]
    codes = c.batch([(INSERT, it) for it in rs], atomicity=1); print(what, set(codes), c.why[:70], len(a.entries), len(routes_of("a")), status().get("overdue"))
    if codes[0] == "OK": c.batch([(DELETE, it) for it in rs], atomicity=2)
    return codes[0]
batch("base")
old = status()["leader"]; stop(old); start(old); time.sleep(2); until(is_whole, 20); batch("failover")
for n in (5000, 30000): batch(n, n)
g = gate({"switch": "b", "ops": [{"op": "delete_route", "dst": VIP}]}); print(brief(g)); run("confirm", "b", g["seq"]); time.sleep(3)
batch("deleted")
print(*map(brief, watched()[-12:]), sep="\n")
leave(0)
