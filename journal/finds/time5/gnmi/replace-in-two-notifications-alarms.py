"""A switch replaces a route at one instant, and tells of it as a delete and an update with one exact timestamp. --control: in one notification."""
from rig import *
up(TRIANGLE, [rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
a = aft_switch(["to-b", "to-c", "hosts"], {RACK: "to-c"})
proxy([{"name": "a", "gnmi": a.address}])
time.sleep(4); seen = len(watched())
new = aft_route(RACK, 1); elems = list(new.prefix.elem) + list(new.update[0].path.elem)
entry = gnmi.Path(elem=elems[:max(n for n, it in enumerate(elems) if it.name == "ipv4-entry") + 1])
if not CONTROL: a.send(gnmi.Notification(timestamp=new.timestamp, delete=[entry]))
a.send(new); time.sleep(6)
print(*map(brief, watched()[seen:]), sep="\n")
verdict(any(kinds(it) for it in watched()[seen:]), "an alarm for a state that lasted no time")
