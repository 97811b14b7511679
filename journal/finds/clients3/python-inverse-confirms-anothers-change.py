"""Python ties wait, confirm and undo to a log only for gated changes. A controller rolls a change back (undo, wait, install, confirm), and the log is restored
during the install. Its `confirm` then confirms another's uninstalled change with that seq, and a third is told `clear` into a real loop.
--control: no confirm. --undo: undo of what `deploy` returned takes back another's change.
--stale: the opposite; a change of the new log can't be rolled back. The client comes from PYTHONPATH."""
from scene import *
import hopcheck

def scene(c):
    c.start(); one, two = hopcheck.Client(c.server), hopcheck.Client(c.server)
    gate = lambda who, switch, *ops: who.submit([{"switch": switch, "ops": list(ops)}], if_safe=True)[0]
    tables = lambda switch: [{"op": "clear"}] + [op for it in fabric_base() if it["switch"] == switch for op in it["ops"]]
    def restore_and_resync():
        restore(c)
        for it in SWITCHES: need(c.cli("submit", "-", stdin=jl([{"switch": it, "seq": 1, "resync": True, "ops": tables(it)}]))[0] == 0, c.stderr)
    backup(c)
    deploy = lambda n: one.deploy({"switch": "leaf1", "ops": [route(f"10.8.{n}.0/24", ["up1"])]}, lambda _: None)
    if "--stale" in sys.argv:
        for n in range(3): gate(one, "leaf1", route(f"10.8.{n}.0/24", ["up1"]))
        restore_and_resync()
        try: return c.say(one.wait("leaf1", one.undo("leaf1", deploy(7).seq).seq)) or True
        except hopcheck.Error as error: return c.say("rollback of the new log's own change:", repr(error))
    if "--undo" in sys.argv:
        deploy(0); own = deploy(1)
        restore_and_resync()
        need(two.deploy({"switch": "leaf1", "ops": [route("10.9.0.0/24", ["hosts"])]}, lambda _: None).seq == own.seq, "other seq")
        try: return c.say("undo of a lost deploy took back another's change:", one.undo("leaf1", own.seq).raw)
        except hopcheck.Error as error: return True
    inverse = one.undo("leaf1", deploy(0).seq); c.say("inverse", inverse.seq, one.wait("leaf1", inverse.seq))
    restore_and_resync()
    subnet = gate(two, "leaf1", route("10.9.0.0/24", ["hosts"]))
    need(subnet.seq == inverse.seq and two.wait("leaf1", subnet.seq), "other seq")
    behind = gate(two, "spine1", route("10.9.0.0/24", ["eth1"])); need(behind.recorded, "not recorded")
    try: CONTROL or one.confirm("leaf1", inverse.seq)
    except hopcheck.Error as error: c.say(error)
    try: answer = c.http("/v1/wait", [{"switch": "spine1", "seq": behind.seq}], timeout=4)
    except TimeoutError: return True
    c.say("the route to the uninstalled subnet:", answer)
    return answer[0]["install"] != "clear"
main(scene)
