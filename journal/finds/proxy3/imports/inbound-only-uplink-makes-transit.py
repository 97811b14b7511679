"""A border has a live, unnumbered uplink by which IPv6 traffic comes in, and no route by it. It loses its route to a rack, and real packets
from outside are lost. `import` now makes it transit and leaves the port out, so the step is safe. --control: the uplink has a global address."""
from scene import *

machines("leaf1 leaf2 border", "h1 h2 isp")
cable("leaf1", "x", "fd00:9::1/126", "leaf2", "x", "fd00:9::2/126")
for l in (1, 2):
    host(f"h{l}", f"fd00:1:{l}::10/64", f"leaf{l}", "lan", f"fd00:1:{l}::1/64")
    cable(f"leaf{l}", "up1", f"fd00:2:{l}::2/126", "border", f"p{l}", f"fd00:2:{l}::1/126")
    sh("border", f"ip route add fd00:1:{l}::/64 via fd00:2:{l}::2 proto bgp")
    sh(f"leaf{l}", f"ip route add fd00:1:{3 - l}::/64 proto bgp via fd00:9::{3 - l}")
cable("border", "wan", "fe80::1/64" + " fd00:7::1/64" * CONTROL, "isp", "nic", "fd00:8::9/128")
sh("isp", "ip -6 route add default via fe80::1 dev nic")
settle(); need(send("isp", "fd00:8::9", "fd00:1:2::10", wait=3), "no real packet arrives"); dump("before")
sh("border", "ip route del fd00:1:2::/64")
need(not send("isp", "fd00:8::9", "fd00:1:2::10", wait=1), "real packets still arrive"); dump("after")
imported("linux", "before", "after")
judge(run("check", "model/changes.jsonl").returncode in (1, 3), "real packets from outside are lost")
