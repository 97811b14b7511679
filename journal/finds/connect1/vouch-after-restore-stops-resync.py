"""After a restore the operator vouches for the switches, as the manual allows. If that comes before the proxy's next look at `status`,
the proxy never resyncs, and `enforce` judges on the backup's tables: it installs a real loop. --control: no vouch."""
from rig import *

cluster(TRIANGLE, [rule("c", RACK, ["hosts"])])
a, b = P4Switch(ROUTER, [route(RACK, 2)]), P4Switch(ROUTER, [route(RACK, 2)], device=2)
child = proxy([a.config("a", {1: "to-b", 2: "to-c"}), b.config("b", {1: "to-a", 2: "to-c"})], ROUTER_MAPPING, mode="enforce")
backup()
need(Controller(1).write(MODIFY, route(RACK, 1)) == "OK", "a's write failed")
restore()
must("switch", "vouch", "--for", "1h", "--reason", "restored", *("c" if CONTROL else "abc"))
time.sleep(20)
print("a's record:", routes_of("a"), " a really sends to b:", a.has(route(RACK, 1)), " blind:", blind())
answer = Controller(2).write(MODIFY, route(RACK, 1))
print("b's route to a:", answer)
verdict(answer == "OK", "enforce installed a loop 20 s after a restore")
