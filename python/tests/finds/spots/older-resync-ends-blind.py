"""A resync that arrives late ends the blind spot of a refused report with a higher seq.

spine1's report with seq 2 is refused, and overtakes its resync with seq 1. The gate then records
a loop through spine1. In the control they arrive in order.
"""

from scene import CONTROL, need, play, route, set_route

DST = "10.1.2.0/25"


def scene(cluster):
    cluster.up()
    tables = [{"op": "clear"}] + [set_route(f"10.1.{n}.0/24", [f"eth{n}"]) for n in (1, 2)]
    resync = {"switch": "spine1", "seq": 1, "resync": True, "ops": tables}
    ops = [set_route(DST, ["eth1"]), set_route("10.9.0.0/99", ["eth1"])]
    steps = [({"switch": "spine1", "seq": 2, "ops": ops}, 2), (resync, 0)]
    for line, code in reversed(steps) if CONTROL else steps:
        answer = cluster.run("submit", lines=[line])
        need(answer[0] == code, answer)
    print("blind:", cluster.status()["blind_spots"])
    answer = cluster.run("submit", "--if-safe", lines=[route("leaf1", DST, ["up1"])])
    print("the gate:", answer)
    need(answer[1], answer)
    return not answer[1][0].get("recorded")


play(scene)
