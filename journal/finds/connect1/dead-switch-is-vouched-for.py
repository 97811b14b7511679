"""A P4Runtime switch loses power: its packets just stop. The proxy goes on vouching for it until TCP's keepalive gives up,
and `enforce` moves traffic onto it. --control: its server closes the connection."""
from rig import *

up(TRIANGLE, [rule("c", RACK, ["hosts"])])
a, b = P4Switch(ROUTER, [route(RACK, 2)]), P4Switch(ROUTER, [route(RACK, 2)], device=2)
proxy([a.config("a", {1: "to-b", 2: "to-c"}), b.config("b", {1: "to-a", 2: "to-c"})], ROUTER_MAPPING, mode="enforce")
controller, port = Controller(1), b.address.split(":")[1]
if CONTROL:
    b.server.stop(0)
else:
    subprocess.run(f"iptables -A INPUT -p tcp --dport {port} -j DROP; iptables -A INPUT -p tcp --sport {port} -j DROP", shell=True, check=True)
b.entries.clear()
time.sleep(12)
print("12 s later, blind:", blind(), " b's record:", recorded("b"))
answer = controller.write(MODIFY, route(RACK, 1))
print("a's route to b:", answer)
verdict(answer == "OK", "enforce moved traffic to a switch that had been silent for 12 s")
