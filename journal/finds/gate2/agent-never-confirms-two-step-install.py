"""A clear route is installed by `ip route del` and `ip route add`. The agent reports both, and record and router agree, but the change
stays pending. A later change waits 30 s, and is told `gate_again`. --control: `ip route replace`.
"""
from lab import *
fabric()
cluster()
agents("leaf1")
a = passed("leaf1", route("10.1.2.0/24", "up2"))
need(hc("wait", "leaf1", str(a)).returncode == 0, "A isn't clear")
sh("leaf1", ("ip route replace" if CONTROL else "ip route del 10.1.2.0/24; ip route add") + " 10.1.2.0/24 via 10.2.12.1")
time.sleep(2)
began = time.time()
told = hc("wait", "spine2", str(passed("spine2", route("10.1.2.0/25", "dn2"))))
print(f"  after {time.time() - began:.0f} s:", told.stdout, told.stderr)
finish(told.returncode == 0)
