"""A change that was told `clear` is installed and confirmed in time, but is no longer in the record. The gate then clears a loop.

A (spine1 turns DST back to the border, which doesn't use spine1) is `clear`. While it is being installed, it is
  resync: replaced by a resync that was read just before it landed;
  undo:   undone by an operator;
  report: overwritten by a plain report of the route as it still is.
B (the border moves to spine1) is gated, and follows the manual. A's `confirm` exits with 0. B ends up `clear`, and the two loop.
--control: nothing happens to A.
"""
from scene import *
up()
bad = []
for n, how in enumerate(["resync", "undo", "report"]):
    dst = f"10.1.2.{16 * n}/28"
    ground = route("border", dst, ["down2"])
    run("confirm", "border", gate(ground)["seq"])
    a, b = route("spine1", dst, ["eth3"]), route("border", dst, ["down1"])
    for leaf, port in [("leaf1", "up2")]:
        run("confirm", leaf, gate(route(leaf, dst, [port]))["seq"])
    seq = gate(a)["seq"]
    need(run("wait", "spine1", seq)[0] == 0, "A isn't clear")
    if CONTROL: pass
    elif how == "undo": need(run("undo", "spine1", seq)[0] == 0, "undo")
    elif how == "report": need(run("submit", lines=[route("spine1", dst, ["eth2"], seq=seq + 1)])[0] == 0, "report")
    else:
        ops = [{"op": "clear"}] + [op for it in BASE if it["switch"] == "spine1" for op in it["ops"]]
        need(run("submit", lines=[{"switch": "spine1", "seq": seq + 1, "resync": True, "ops": ops}])[0] == 0, "resync")
    confirmed = None
    for attempt in range(2):
        passed = run("submit", "--if-safe", lines=[b])[1][0]
        if not passed.get("recorded"):
            print(how, "B:", passed["result"])
            break
        waiting = start("wait", "border", passed["seq"])
        time.sleep(1)
        early = waiting.poll() == 0 and not confirmed
        confirmed = confirmed or run("confirm", "spine1", seq)
        told = finish(waiting)
        print(how, "A's confirm:", brief(confirmed), "B's wait:", brief(told), "(before A's confirm)" * early)
        if told[0] == 0:
            bad.append(how)
            run("confirm", "border", passed["seq"])
            print("  as installed:", brief((1, offline([ground, a, b])[1][2:3])))
            break
        run("undo", "border", passed["seq"])
verdict(bad, f"a loop was cleared after: {bad}")
