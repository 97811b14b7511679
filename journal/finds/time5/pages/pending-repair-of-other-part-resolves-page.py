"""One change loses two racks, and pages. The second's repair is gated and clear, but never installed. The switch reports the first's route again.
The second is still lost on the switch, so the page must go on. --many: 20 racks, the last pending. --control: no gated change."""
from scene import *
def scene(c):
    racks = [f"10.{n}.2.0/24" for n in range(1, 21 if "--many" in sys.argv else 3)]
    c.start(PAIR, [{"switch": s, "ops": [route(it, [p]) for it in racks]} for s, p in (("a", "to-c"), ("c", "hosts"))]); c.alerts("2s"); time.sleep(1)
    c.change("c", *map(unroute, racks)); need(wait(20, c.fires), "no page"); time.sleep(3)
    if not CONTROL: gate_and_wait(c, "c", route(racks[-1], ["hosts"]))
    c.change("c", *[route(it, ["hosts"]) for it in racks[:-1]])
    return not wait(20, lambda: not c.fires())
main(scene)
