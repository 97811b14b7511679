"""After a spell under a 0.7.0 leader, the inverse of an installed change isn't pending, so its undo is said to need no install.

A new leader stores that a change waits and isn't clear. A leader of 0.7.0 (OLD_HOPCHECK) then clears it, and its sender installs it and dies.
Under the next new leader it becomes overdue, still marked as never clear. The operator undoes it, and `wait` says `not_pending`, which
means that there is nothing to install. --control: the leader in between is new too.
"""
from mixed import *
c = Mixed(binary=OLD).begin()
for name in ["log1", "log2"] + ["log3"] * CONTROL + c.verifiers + c.gateways:
    c.move(name, BIN) or scene("not whole after upgrading " + name)
c.bins.setdefault("log3", OLD)
c.bin = BIN

def lead(*names):
    for _ in range(25):
        if (leader := c.leader()) in names:
            return
        c.kill(leader), time.sleep(0.5), c.start(leader), c.whole()
    scene("can't move the leader")

lead("log1", "log2")
c.submit([route("border", "10.1.1.0/24", ["down1"], 1), route("leaf2", "10.1.1.0/24", ["up2"], 1)], "--if-safe")
waiter = spawn([BIN, "wait", "leaf2", "1"], "wait.out", env=c.env())
time.sleep(1)
lead("log3")
c.must("confirm", "border", 1)
waiter.wait(10) == 0 or scene("it wasn't cleared")
time.sleep(0.5)
c.move("log3", BIN) or scene("not whole")
c.must("log", "raise-format", "--config", "cluster.toml")
until(lambda: c.status().get("overdue"), 40, 1) or scene("it isn't overdue")
status, out = c.run("wait", "leaf2", c.json("undo", "leaf2", 1)[0]["seq"])
finish(status != 0, "leaf2 has installed seq 1. Of its inverse: " + out)
