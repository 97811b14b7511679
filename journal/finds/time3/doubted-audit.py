"""An audit waits for a stale switch. --failover; --resync; --signoff; --vouch"""
from common import *
def scene(c):
    begin(c, "--rewind-s", "8"); c.cut_off("spine1", "border"); then = now_us(); time.sleep(9.5)
    need(c.catch_up("spine1", (then, [unroute(Q)]))[0].get("unchecked"), "not old"); time.sleep(1.5)
    if flag("failover"): c.fail_over()
    if flag("all"): c.restart_all()
    if flag("resync"): c.seqs["border"] = 3; c.change("border", *table("border"), resync=True, timed=True)
    c.catch_up("border"); c.settle(12)
    return loops(c)
main(scene)
