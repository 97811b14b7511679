"""During a rolling upgrade, a change that was answered `refused` is recorded from a paused gateway's late copy (D5, U1).

gateway1 runs the last release (OLD_HOPCHECK), and is paused with a call in its socket. The client sends it again, under the same
`sending`, to gateway2, which runs the new one. It is refused, since its VRF doesn't exist. The VRF is added, and gateway1 goes on.
--control: gateway1 runs the new release too.
"""
from mixed import *
c = Mixed(gateways=2, binary=OLD).begin()
for name in c.logs + c.verifiers + ["gateway2"] + ["gateway1"] * CONTROL:
    c.move(name, BIN) or scene("not whole after upgrading " + name)
c.status()["format"] == 1 or scene("the format was raised")
line = {"switch": "leaf1", "seq": 1, "ops": [{"op": "set_route", "vrf": "red", "dst": "10.9.0.0/24", "action": "deliver"}]}
path = "/v1/changes?sending=123456789"
c.procs["gateway1"].send_signal(signal.SIGSTOP)
late = http.client.HTTPConnection("127.0.0.1", c.port("gateway1"), timeout=20)
late.request("POST", path, text([line]))
code, first = c.http("POST", path, [line], gateway="gateway2")
say("gateway2:", first)
'"refused"' in first or scene("it wasn't refused")
code, body = c.http("POST", "/v1/edits", [{"edits": [{"op": "add_vrf", "vrf": "red"}]}], gateway="gateway2")
code == 200 or scene(body)
c.procs["gateway1"].send_signal(signal.SIGCONT)
say("gateway1:", late.getresponse().read().decode().strip())
seq = json.loads(c.http("GET", "/v1/cut", gateway="gateway2")[1])["seqs"].get("leaf1", 0)
finish(seq > 0, f"after the refusal, leaf1's seq is {seq}")
