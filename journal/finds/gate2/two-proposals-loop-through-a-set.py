"""Beside an agent, one proposal takes an address out of a set that no rule uses yet. Another replaces a literal drop by one of that set.
Both are `safe` and `clear`, and packets loop."""
from proposals import *


def prune(listing):
    next(it for it in listing if "set" in it)["set"]["elem"].remove("10.9.1.1")
    return "nft delete element inet filter blocked { 10.9.1.1 }"


def use(listing):
    it = rule(listing, "a")["rule"]
    it["expr"][0]["match"]["right"] = "@blocked"
    return f"nft replace rule inet filter forward handle {it.pop('handle')} ip daddr @blocked drop"


scene("""table inet filter { set blocked { type ipv4_addr; elements = { 10.9.1.1, 10.9.1.7 }; }
chain forward { type filter hook forward priority 0;
  ip daddr 10.9.1.1 drop comment "a"
}; }""", True, prune, use)
