"""A null route is set by mistake and mended before it is old enough to page. Then it is set on purpose, with an `expect`. While its gated
removal is clear but unconfirmed, a critical page fires for the mistake. It depends on when sweeps fall, so 12 racks take turns.
--control has no mistakes. With --ungated nothing removes the expected routes."""
from scene import *
RACKS, LAG = range(1, 13), 4


def play(binary, control):
    with Cluster(binary, *fabric(len(RACKS)), after="8s") as c:
        for turn in range(1, len(RACKS) + LAG + 1):
            if turn in RACKS and not control:
                c.change("spine1", route(rack(turn), "discard"))
            if (k := turn - LAG) in RACKS:
                mend = route(rack(k), [f"d{k}"])
                c.change("spine1", mend)
                c.change("spine1", route(rack(k), "discard"), expect=expect(rack(k)))
                if "--ungated" not in sys.argv:
                    v = c.ask("submit", "--if-safe", "-", text=c.line("spine1", mend))[0]
                    need(c.run("wait", "spine1", str(v["seq"])).returncode == 0, "not clear")
            time.sleep(.7)
        time.sleep(22)
        return brief(c.pages_for("10.1."))


main(play)
