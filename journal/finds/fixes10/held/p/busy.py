"""A busy gNMI switch that stamps its reading when that ends, so every subscription has older notifications."""
from rig import *
import random
N = [f"10.9.{i}.0/24" for i in range(40)]; state = {d: 2 for d in N}; lock = threading.Lock()
def subscribe(self, requests, context):
    next(requests); later = queue.Queue()
    with lock: self.streams.append(later); snap = dict(state)
    context.add_callback(lambda: later.put(None)); time.sleep(.15)
    for it in [oper_status(p, "UP") for p in ports] + [it for n, p in enumerate(ports, 1) for it in aft_group(n, p)] + [aft_route(d, g) for d, g in snap.items() if g]: yield gnmi.SubscribeResponse(update=it)
    yield gnmi.SubscribeResponse(sync_response=True)
    yield from (gnmi.SubscribeResponse(update=it) for it in iter(later.get, None))
GnmiSwitch.subscribe = subscribe; ports = ["to-a", "to-c", "hosts"]
up(TRIANGLE, [rule(s, "0.0.0.0/0", ["hosts"]) for s in "ac"]); b = GnmiSwitch([]); stop = []
def churn():
    while not stop:
        with lock: d = random.choice(N); state[d] = random.choice([1, 2, 3, None]); b.send(aft_route(d, state[d]))
        time.sleep(.01)
threading.Thread(target=churn, daemon=True).start(); proxy([{"name": "b", "gnmi": b.address}], gnmi_delay_ms=300, wait=False); time.sleep(10); stop.append(1); time.sleep(2.5)
want = {d: {"group": f"default group {g}"} for d, g in state.items() if g}; got = routes_of("b")
h = run("history", "--limit", "5000")[1]; w = run("watch", "--from", "0", "--until", str(max(it.get("position", 0) for it in h)))[1]
print(len(b.streams), "subscriptions;", len(b.past), "changes;", len(h), "recorded;", sum(bool(it.get("resync")) for it in h), "resyncs;", sum(bool(it.get("unchecked")) for it in w), "unchecked; blind", status().get("blind_spots"))
verdict(got != want, f"{got} {want}")
