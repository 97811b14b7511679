"""After a restore, a resync is gated, with a change behind it. The resync's install fails, and it is undone. The other is told `gate_again`,
but its undo is refused, though no report was refused or held. --control undoes them in the other order."""
from scene import *

def scene(c):
    tables = lambda switch: [{"op": "clear"}] + [op for it in fabric_base() if it["switch"] == switch for op in it["ops"]]
    gate = lambda line: need(c.cli("submit", "--if-safe", "-", stdin=jl([line]))[1][0]["seq"], "not recorded")
    c.start(); backup(c); restore(c)
    for it in SWITCHES[1:]: need(c.cli("submit", "-", stdin=jl([{"switch": it, "seq": 1, "resync": True, "ops": tables(it)}]))[0] == 0, c.stderr)
    seqs = [gate({"switch": "leaf1", "resync": True, "ops": tables("leaf1")}), gate({"switch": "leaf1", "ops": [route("10.9.0.0/24", ["hosts"])]})]
    if "--failover" in sys.argv: c.fail_over()
    codes = []
    for seq in seqs[::-1] if CONTROL else seqs:
        code, out = c.cli("undo", "leaf1", str(seq)); codes.append(code); c.say("undo", seq, code, short(out), c.stderr)
    c.say(c.status()["blind_spots"])
    return 2 not in codes
main(scene)
