"""A pipeline is saved. Its COMMIT passes through the proxy while the log is down, and the proxy restarts before the log is back.
Every later proxy takes the switch to be staged, and never reads it. --control: the proxy isn't restarted."""
from rig import *

cluster(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
b = P4Switch(ROUTER, [route(RACK, 2)])
begin = lambda **more: proxy([b.config("b", {1: "to-a", 2: "to-c"})], ROUTER_MAPPING, late_write_ms=1000, **more)
child, controller = begin(), Controller()
def pipeline(action):
    request = p4r.SetForwardingPipelineConfigRequest(**controller.head, action=action, config={"p4info": ROUTER.info} if action != "COMMIT" else None)
    need(controller.call("SetForwardingPipelineConfig", request) == ["OK"], action)
pipeline("VERIFY_AND_SAVE"); time.sleep(2)
for name in LOGS: stop(name)
pipeline("COMMIT"); need(controller.write(INSERT, route(RACK, 2)) == "OK", "no write")
if not CONTROL: child.kill(); child.wait()
for name in LOGS: start(name)
reads = b.reads
if not CONTROL: begin(wait=False)
is_read = until(lambda: routes_of("b"), 30)
print("record:", recorded("b"), " reads since:", b.reads - reads)
verdict(not is_read, "a switch with a committed pipeline stays unmodelled")
