"""Two EOS switches are joined by Ethernet1.100. Shutting Ethernet1 by hand is `safe`, though it takes the only link down.
--macvlan shows the same on Linux, with real packets. --control shuts the subinterface itself."""
from routers import *
def shut(port):
    write("shut.jsonl", {"switch": "r1", "seq": 1, "ops": [{"op": "set_port", "port": port, "up": False}]})
    os.environ["HOPCHECK_SERVER"] = "127.0.0.1:11800"
    start(None, [H, "up", "--dir", "c", "--network", "model/network.json", "--port", "11800", "--gateways", "1", "--verifiers", "1", "--replicas", "1"], "up.log")
    need(until(lambda: "ready" in open("up.log").read(), 40) and hc("load", "model/base.jsonl").returncode == 0, "no cluster")
    r = hc("submit", "--if-safe", "shut.jsonl"); print(json.load(open("model/network.json")), r.stdout, r.stderr)
    return r.returncode == 0
if "--macvlan" in sys.argv:
    machines("r1 r2", "h1 h2"); cable("r1", "eth1", "", "r2", "eth1", "")
    for n in (1, 2):
        sh(f"r{n}", f"ip link add link eth1 name core type macvlan; ip link set core up; ip addr add 10.9.0.{n}/30 dev core; ip route add 10.{3-n}.0.0/24 via 10.9.0.{3-n}")
        host(f"h{n}", f"10.{n}.0.10/24", f"r{n}", "lan", f"10.{n}.0.1/24")
    settle(); need(send("h1", "10.1.0.10", "10.2.0.10", wait=2), "h1 doesn't reach h2"); dump(); imported()
    has_passed = shut("core" if CONTROL else "eth1"); sh("r1", "ip link set eth1 down")
    judge(not has_passed or send("h1", "10.1.0.10", "10.2.0.10"), "a shut that cuts h1 off from h2 mustn't pass")
for n in (1, 2):
    eos(f"r{n}", [("Ethernet1.100", "default", f"10.9.0.{n}/30"), ("Ethernet2", "default", f"10.{n}.0.1/24")], [("default", f"10.{3-n}.0.0/24", "Ethernet1.100", f"10.9.0.{3-n}")])
    listed = json.load(open(f"dumps/r{n}/interfaces.json"))
    listed["interfaces"]["Ethernet1"] = {"lineProtocolStatus": "up", "forwardingModel": "routed", "interfaceAddress": []}
    write(f"dumps/r{n}/interfaces.json", listed)
    write(f"dumps/r{n}/config.txt", open(f"dumps/r{n}/config.txt").read().replace("interface Ethernet1.100\n   no switchport\n", "interface Ethernet1\n   no switchport\ninterface Ethernet1.100\n   encapsulation dot1q vlan 100\n"))
write("dumps/cabling.json", {"links": [["r1", "Ethernet1", "r2", "Ethernet1"]]})
imported("eos")
judge(not shut("Ethernet1.100" if CONTROL else "Ethernet1"), "a shut of the port that carries the only link mustn't pass")
