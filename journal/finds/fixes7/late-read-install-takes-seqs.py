"""agent.md: the agent confirms an install, "which takes no `seq`". One that it reads 300 ms late, as on a busy router, takes two. So a controller that counts
for itself has its next change refused, and `installs_take_no_seq_so_a_controller_can_count_for_itself` can still fail inside its loop. --control: no pause."""
from lab import *

fabric()
cluster()
agents("leaf1")
null = lambda dst: {"op": "set_route", "dst": dst, "action": "discard"}
x = passed("leaf1", null("10.7.0.1/32"))
time.sleep(1)
CONTROL or AGENTS["leaf1"].send_signal(signal.SIGSTOP)
sh("leaf1", "ip route add blackhole 10.7.0.1/32")
time.sleep(.3)
AGENTS["leaf1"].send_signal(signal.SIGCONT)
time.sleep(2)
y = passed("leaf1", null("10.7.0.2/32"))
print("  X has seq", x, "and the next change", y, [(it["seq"], it.get("meta")) for it in verdicts("leaf1")])
finish(y == x + 1)
