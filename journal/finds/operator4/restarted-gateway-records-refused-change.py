"""Before `raise-format`, a gateway that has just started names lines as format 2 does. A change that it refuses is then recorded from a late copy.

The cluster was founded by OLD_HOPCHECK. gateway1 is paused with a call in its socket. gateway2 is upgraded, and the client, which
retries, reaches it as soon as it is up. The line is refused, since its VRF doesn't exist. The VRF is added, and gateway1 goes on.
--control: the client comes a second later.
"""
from mixed import *
c = Mixed(gateways=2, binary=OLD).begin()
for name in c.logs + c.verifiers + ["gateway1"]:
    c.move(name, BIN) or scene("not whole after upgrading " + name)
line = {"switch": "leaf1", "seq": 1, "ops": [{"op": "set_route", "vrf": "red", "dst": "10.9.0.0/24", "action": "deliver"}]}
path = "/v1/changes?sending=123456789"
c.stop("gateway2")
c.procs["gateway1"].send_signal(signal.SIGSTOP)
late = http.client.HTTPConnection("127.0.0.1", c.port("gateway1"), timeout=20)
late.request("POST", path, text([line]))
c.bins["gateway2"] = BIN
c.start("gateway2")
time.sleep(CONTROL)
first = until(lambda: (it := c.http("POST", path, [line], gateway="gateway2"))[0] == 200 and it[1], every=0.005)
say("gateway2:", first)
'"refused"' in first or scene("it wasn't refused")
code, body = c.http("POST", "/v1/edits", [{"edits": [{"op": "add_vrf", "vrf": "red"}]}], gateway="gateway2")
code == 200 or scene(body)
c.procs["gateway1"].send_signal(signal.SIGCONT)
say("gateway1:", late.getresponse().read().decode().strip())
seq = json.loads(c.http("GET", "/v1/cut", gateway="gateway2")[1])["seqs"].get("leaf1", 0)
finish(seq > 0, f"after the refusal, leaf1's seq is {seq}")
