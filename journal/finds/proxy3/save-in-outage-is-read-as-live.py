"""VERIFY_AND_SAVE passes through the proxy while the log is down, and the proxy restarts before the log is back. The new one vouches for
the staged, empty tables, as in proxy 18. --control: the proxy isn't restarted."""
from rig import *

cluster(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
b = P4Switch(ROUTER, [route(RACK, 2)])
begin = lambda **more: proxy([b.config("b", {1: "to-a", 2: "to-c"})], ROUTER_MAPPING, late_write_ms=1000, **more)
child, controller = begin(), Controller()
for name in LOGS: stop(name)
request = p4r.SetForwardingPipelineConfigRequest(**controller.head, action="VERIFY_AND_SAVE", config={"p4info": ROUTER.info})
need(controller.call("SetForwardingPipelineConfig", request) == ["OK"], "it wasn't saved")
if not CONTROL: child.kill(); child.wait()
for name in LOGS: start(name)
if not CONTROL: begin(wait=False)
time.sleep(15)
gated = gate(rule("a", RACK, ["to-b"]), "--dry-run")
print("record:", recorded("b"), " blind:", blind(), "\nsend the rack by b, which still forwards it:", brief(gated))
verdict(gated["result"] == "unsafe", "a firm black hole at a switch that forwards")
