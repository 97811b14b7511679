"""After a failover, confirming an overdue change sets back those behind it, for a report that never was. --control: no failover."""
from scene import *
up()
gate(route("border", "10.1.2.0/24", ["down1"]))
need(run("wait", "border", 1)[0] == 0, "A isn't clear")
time.sleep(32)
if not CONTROL:
    os.kill(leader()["pid"], signal.SIGKILL)
gate(route("leaf1", "10.1.2.0/24", ["up1"]))
run("confirm", "border", 1)
told = run("wait", "leaf1", 1)
print(brief(told))
verdict(told[0] != 0, "it isn't clear")
