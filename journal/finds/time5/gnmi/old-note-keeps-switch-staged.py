"""A pipeline is saved through a proxy, which dies. A standby, with a `data` folder of its own, passes the COMMIT and reads the switch. Then the first
takes over again. Its old note wins, so the switch is unmodelled for good. --control: they share a folder."""
from rig import *
cluster(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
b = P4Switch(ROUTER, [route(RACK, 2)])
begin = lambda **more: proxy([b.config("b", {1: "to-a", 2: "to-c"})], ROUTER_MAPPING, late_write_ms=1000, **more)
child, controller = begin(), Controller()
def pipeline(action):
    request = p4r.SetForwardingPipelineConfigRequest(**controller.head, action=action, config={"p4info": ROUTER.info} if action != "COMMIT" else None)
    need(controller.call("SetForwardingPipelineConfig", request) == ["OK"], action)
pipeline("VERIFY_AND_SAVE"); time.sleep(2); child.kill(); child.wait()
own = [] if CONTROL else [it for it in os.listdir() if it.endswith(".data")]
for it in own: os.rename(it, it + ".first")
child = begin(wait=False); time.sleep(3); controller = Controller(); pipeline("COMMIT"); controller.write(INSERT, route(RACK, 2))
need(until(lambda: routes_of("b"), 15), "the standby didn't read it"); time.sleep(1); child.kill(); child.wait()
for it in own: shutil.rmtree(it); os.rename(it + ".first", it)
begin(wait=False); time.sleep(12)
print("record:", recorded("b"))
verdict(not routes_of("b") or "staged" in json.dumps(recorded("b")), "a switch with a committed pipeline is unmodelled again")
