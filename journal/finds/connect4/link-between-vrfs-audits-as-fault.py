"""A healthy network whose link joins two VRFs no longer audits clean after `import`: the link's own far address is a black hole.
leaf -- border -- pe, with pe's ports in the VRF `cust`. As usual, nobody announces links' subnets. With --control pe uses the default VRF.
Only faults for that link's addresses count, so that the known issue of VRFs which a switch lacks doesn't."""
from routers import *
V, D = "default" if CONTROL else "cust", "default"
eos("leaf", [("Ethernet1", D, "10.9.0.0/31"), ("Ethernet2", D, "10.1.0.1/24")], [(D, "10.2.0.0/24", "Ethernet1", "10.9.0.1")])
eos("border", [("Ethernet1", D, "10.9.0.1/31"), ("Ethernet2", D, "10.9.1.0/31")], [(D, "10.1.0.0/24", "Ethernet1", "10.9.0.0"), (D, "10.2.0.0/24", "Ethernet2", "10.9.1.1")])
eos("pe", [("Ethernet1", V, "10.9.1.1/31"), ("Ethernet2", V, "10.2.0.1/24")], [(V, "10.1.0.0/24", "Ethernet1", "10.9.1.0")])
write("dumps/cabling.json", {"links": [["leaf", "Ethernet1", "border", "Ethernet1"], ["border", "Ethernet2", "pe", "Ethernet1"]]})
imported("eos")
r = hc("audit", "--json", *MODEL)
faults = [(it["cause"], it["header"]["vrf"], it["header"]["dst"]) for it in map(json.loads, r.stdout.splitlines()) if "header" in it]
judge(not any(it[2].startswith("10.9.1.") for it in faults), f"audit exits with {r.returncode}: {faults}")
