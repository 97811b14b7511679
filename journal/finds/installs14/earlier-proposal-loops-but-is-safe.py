"""script BINARY [--control], with a build of 0.8.0 in OLD_HOPCHECK. Real kernels, and no agent runs.
One rule of leaf1 drops 10.9.1.0/24, which would loop. 0.8.0's `agent --propose` can't read the recorded tables, and takes them
for empty. So its proposal to delete that rule deletes nothing, and is `safe`. With --control, BINARY proposes.
"""
import os, sys
OLD = os.path.abspath(os.environ["OLD_HOPCHECK"])
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../fixes12/gate"))
import lab
from lab import *

fabric()
sh("spine1", "ip route add 10.9.1.0/24 via 10.2.11.2")
sh("leaf1", "ip route add prohibit 10.9.0.0/16; ip route add 10.9.1.0/24 via 10.2.11.1; nft -f -", input="""
table inet filter { chain forward { type filter hook forward priority 0; ip daddr 10.9.0.0/16 drop; }; }""")
cluster()
lab._relay("leaf1")
need(not loops("10.9.1.1"), "it loops already")

listing = json.loads(sh("leaf1", "nft -j list ruleset"))
rule = next(it for it in listing["nftables"] if "rule" in it)
listing["nftables"].remove(rule)
os.mkdir("next")
with open("next/nft.json", "w") as file: json.dump(listing, file)
proposal = sh("leaf1", f"{H if CONTROL else OLD} agent --switch leaf1 --propose next", check=False)
if proposal.returncode:
    print("  the proposal failed:", proposal.stderr)
    finish(not CONTROL)
answer = json.loads(hc("submit", "--if-safe", "--json", "-", input=proposal.stdout).stdout)
print("  the gate:", brief(answer), "recorded:", answer.get("recorded"))
sh("leaf1", f"nft delete rule inet filter forward handle {rule['rule']['handle']}")
need(loops("10.9.1.1"), "no real packet loops")
finish(not answer.get("recorded"))
