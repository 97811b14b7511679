"""record1 6 --expect again. Old report 1 makes a loop by a group; old report 2 is a harmless set_port with an `expect`. --control has no `expect`."""
from common import *
def scene(c):
    BASE.append({"switch": "spine1", "ops": [{"op": "set_group", "id": "g", "ports": ["eth2"]}, route(Q, {"group": "g"})]})
    begin(c, "--rewind-s", "3"); c.cut_off("spine1", "border"); then = now_us(); time.sleep(4.5)
    culprit = {"op": "set_group", "id": "g", "ports": ["eth3"]}
    need(c.change("spine1", culprit, time_us=then).get("suspected"), "no suspicion")
    c.change("spine1", {"op": "set_port", "port": "eth1", "up": True}, time_us=then + 200_000, **({} if CONTROL else {"expect": [{"kind": "loop"}]}))
    c.catch_up("border"); c.catch_up("spine1"); c.settle(8)
    return any(not it.get("expected") for it in c.notices("late"))
main(scene)
