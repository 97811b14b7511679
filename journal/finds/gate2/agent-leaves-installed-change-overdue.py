"""The agent doesn't confirm a change that it has seen installed, while an earlier, unrelated one of its switch is waited for.

A (10.7.0.0/24) is a slow install, whose sender waits again every 10 s. B (another prefix) is clear, and installed at once. Its sender leaves
the confirmation to the agent. B becomes overdue, and C, which overlaps only B, is told `gate_again` for as long as A lasts.
--control: there is no A.
"""
from lab import *
fabric()
sh("spine1", "ip route add 10.7.0.0/24 via 10.2.21.2"); sh("leaf2", "ip route add 10.7.0.0/24 via 10.1.2.10")
cluster()
agents("leaf1")
a = CONTROL or passed("leaf1", route("10.7.0.0/24", "up1"))
b = passed("leaf1", route("10.1.2.0/24", "up2"))
need(hc("wait", "leaf1", str(b)).returncode == 0, "B isn't clear")
sh("leaf1", "ip route replace 10.1.2.0/24 via 10.2.12.1")
for _ in range(4):
    CONTROL or hc("wait", "leaf1", str(a))
    time.sleep(10)
print("  overdue:", json.loads(hc("status", "--json").stdout).get("overdue"))
told = hc("wait", "spine2", str(passed("spine2", route("10.1.2.0/25", "dn2"))))
print("  C:", told.stdout, told.stderr)
finish(told.returncode == 0)
