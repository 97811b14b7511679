"""A gated change of three routes is safe as a whole. Linux installs them one by one, and packets loop for seconds in between.
The agent drops each write as a confirmation, so nothing tells of the loop. --control: the same writes, not gated first."""
from lab import *

fabric(); cluster(); agents("spine1"); watch()
if not CONTROL:
    seq = passed("spine1", route("10.1.2.0/24", "dn1"), route("10.1.2.0/25", "dn2"), route("10.1.2.128/25", "dn2"))
    need(hc("wait", "spine1", str(seq)).returncode == 0, "not clear")
sh("spine1", "ip route replace 10.1.2.0/24 via 10.2.11.2")
need(loops(), "no real loop")
time.sleep(2)
sh("spine1", "ip route add 10.1.2.0/25 via 10.2.21.2; ip route add 10.1.2.128/25 via 10.2.21.2")
time.sleep(3)
show_watch()
finish(bool(found("loop") or doubted()))
