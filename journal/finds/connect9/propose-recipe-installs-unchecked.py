"""docs/agent.md's recipe, as written: `agent --propose next | hopcheck submit --if-safe - && nft delete rule ...`. If --propose fails, as it does
while another change of the filters is pending, `submit` gets no input and exits with 0. So the rule is deleted unchecked, and packets loop.
--control has no pending change, and the gate turns the proposal down."""
from lab import *
fabric()
sh("leaf1", "ip route add 10.7.0.0/24 via 10.2.11.1; nft add table inet filter; nft 'add chain inet filter forward { type filter hook forward priority 0; }'; nft add rule inet filter forward ip daddr 10.7.0.0/24 drop")
sh("spine1", "ip route add 10.7.0.0/24 via 10.2.11.2")
cluster(); agents(*ROUTERS); need(not loops("10.7.0.1"), "it loops already")
if not CONTROL: passed("leaf1", {"op": "set_filter", "id": "no-telnet", "priority": 5, "match": {"proto": 6, "dport": 23}, "action": "deny"})
r = sh("leaf1", f"""set +e; hopcheck() {{ {H} "$@"; }}
mkdir next
nft -j list ruleset | jq 'del(.nftables[] | select(.rule.table == "filter" and .rule.handle == 2))' > next/nft.json
hopcheck agent --switch leaf1 --propose next | hopcheck submit --if-safe - && nft delete rule inet filter forward handle 2""", check=False)
print(r.stderr + r.stdout[:300], "the recipe's exit status:", r.returncode)
has_loop = loops("10.7.0.1"); print("real packets", "LOOP" if has_loop else "don't loop")
finish(not has_loop)
