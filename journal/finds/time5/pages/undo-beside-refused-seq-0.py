"""A report with seq 0 is refused, so the switch has a change that the log lacks. An undo must then be refused. --control: its seq is 1, which is used."""
from scene import *
def scene(c):
    c.start(PAIR, PAIR_BASE); gate_and_wait(c, "c", route(RACK, ["hosts2"]))
    c.say(c.http("/v1/changes", [{"switch": "c", "seq": int(CONTROL), "ops": [route(RACK, ["to-a"])]}]))
    c.say(c.status()["blind_spots"]); code, out = c.cli("undo", "c", "1"); c.say(code, out, c.stderr)
    c.say(c.cli("submit", "--if-safe", "-", stdin=jl([{"switch": "a", "ops": [route("10.5.0.0/24", ["to-c"])]}])))
    return code == 2
main(scene)
