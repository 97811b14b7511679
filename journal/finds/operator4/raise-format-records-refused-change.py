"""`log raise-format` forgets all refusals: a change that was refused before it is recorded from a copy that comes after it.

All nodes have been upgraded from OLD_HOPCHECK. A call to gateway1 is held up in the network. The client sends it again to gateway2, under
the same `sending`, and is refused, since its VRF doesn't exist. The VRF is added, the format is raised, and the first call arrives.
--control: the format isn't raised.
"""
from mixed import *
c = Mixed(gateways=2, binary=OLD).begin()
for name in c.logs + c.verifiers + c.gateways:
    c.move(name, BIN) or scene("not whole after upgrading " + name)
c.bin = BIN
time.sleep(1)
line = {"switch": "leaf1", "seq": 1, "ops": [{"op": "set_route", "vrf": "red", "dst": "10.9.0.0/24", "action": "deliver"}]}
path, late = "/v1/changes?sending=123456789", http.client.HTTPConnection("127.0.0.1", c.port("gateway1"), timeout=20)
late.putrequest("POST", path), late.putheader("content-length", len(text([line]))), late.endheaders()
first = c.http("POST", path, [line], gateway="gateway2")[1]
say("gateway2:", first)
'"refused"' in first or scene("it wasn't refused")
code, body = c.http("POST", "/v1/edits", [{"edits": [{"op": "add_vrf", "vrf": "red"}]}], gateway="gateway2")
code == 200 or scene(body)
CONTROL or c.must("log", "raise-format", "--config", "cluster.toml")
time.sleep(1)
late.send(text([line]).encode())
say("gateway1:", late.getresponse().read().decode().strip())
seq = c.cut()["seqs"].get("leaf1", 0)
finish(seq > 0, f"after the refusal, leaf1's seq is {seq}")
