"""One proxy: b is observed, and a is enforced. A controller turns b to a, has its OK, and then turns a to b. That loops, and is forwarded.

b's report has arrived, but now has a time, so it waits for its turn, and the gate doesn't see it. --control: 0.3 s between the writes."""
from rig import *

up(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
a, b = P4Switch(ROUTER, [route(RACK, 2)], device=1), P4Switch(ROUTER, [route(RACK, 2)], device=2)
c = P4Switch(ROUTER, [route(RACK, 1)], device=3)
proxy([c.config("c", {1: "hosts"}), a.config("a", {1: "to-b", 2: "to-c"}, mode="enforce"), b.config("b", {1: "to-a", 2: "to-c"}, mode="observe")], ROUTER_MAPPING)
of_a, of_b, loops = Controller(1), Controller(2), 0
of_c, c.before_answer = Controller(3), lambda: time.sleep(0.035)
for turn in range(20):
    # An unrelated write that takes 35 ms. Without it, about one in ten gets through.
    threading.Thread(target=of_c.write, args=(INSERT, route(f"10.9.{turn}.0/24", 1))).start()
    time.sleep(0.005)
    need(of_b.write(MODIFY, route(RACK, 1)) == "OK", "a write failed")
    time.sleep(0.3 if CONTROL else 0.005)
    answer = of_a.write(MODIFY, route(RACK, 1))
    loops += a.has(route(RACK, 1))
    time.sleep(0.2)
    need(of_b.write(MODIFY, route(RACK, 2)) == "OK", "a write failed")
    time.sleep(0.2)
    need(of_a.write(MODIFY, route(RACK, 2)) == "OK", "a write failed: " + of_a.why)
    time.sleep(0.2)
print(*map(brief, watched()[-5:]), sep="\n")
print(loops, "of 20 looping writes were forwarded")
verdict(loops > 3, "enforce forwarded a write that loops with one that the same proxy had already reported")
