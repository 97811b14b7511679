"""IPv6 is disabled, and one router has a rule for an empty table in both families, as Tailscale or wg-quick leave. The dumps are whole,
made with `table all`. The import says that they lack the table, and `audit` lists a black hole for ::/0. --control has no IPv6 rule.
With --agents, their first resync takes that rule away, and a critical page says that ::/0 is lost."""
from lab import *
fabric()
for r in ROUTERS: sh(r, "sysctl -qw net.ipv6.conf.all.disable_ipv6=1")
sh("leaf1", "ip rule add pref 100 lookup 52" + ("" if CONTROL else "; ip -6 rule add pref 100 lookup 52"))
need(until(ping, 5), "no ping")
if "--agents" in sys.argv:
    cluster(); agents(*ROUTERS); pager(); time.sleep(20); r = hc("audit"); print("pages:", pages())
else:
    print(imported().splitlines()[0]); r = hc("audit", "--network", "model/network.json", "--base", "model/base.jsonl")
print(r.stdout); finish(r.returncode == 0 and not pages())
