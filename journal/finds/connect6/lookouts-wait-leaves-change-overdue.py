"""b is followed by gNMI. A sender that never waits gates a route for it, as `show` writes it, and installs it 6 s later. The switch tells of it.

The proxy has meanwhile called `wait` for that change, so time no longer ends it. The proxy's own report is then taken for a repeat, so it never
resyncs, and it never confirms. The change is overdue for good, and every deploy for that prefix gets `gate_again`. --control: it is installed at once."""
from rig import *

KEPT = {"10.8.0.0/24": "to-a", "10.9.0.0/24": "to-c"}
up(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("c", RACK, ["hosts"])] + [rule(s, p, ["hosts"]) for s in "ac" for p in KEPT])
b = aft_switch(["to-a", "to-c", "hosts"], {RACK: "to-c", **KEPT})
proxy([{"name": "b", "gnmi": b.address}], gnmi_delay_ms=200)
x = gate(rule("b", RACK, routes_of("b")["10.8.0.0/24"]))
need(x.get("recorded"), x)
time.sleep(0 if CONTROL else 6)
b.send(aft_route(RACK, 1))
time.sleep(float(os.environ.get("S", 45)))
y = gate(rule("c", RACK, ["hosts"]))
need(y.get("recorded"), y)
code, said = run("wait", "c", y["seq"])
print("overdue:", status().get("overdue"), " a later deploy:", said)
verdict(code != 0, "an installed change, which its switch has told of, is overdue and blocks others")
