"""With no agent, two proposals that each delete one of two equal drops are both `safe` and `clear`, and packets loop."""
from proposals import *


def deleting(comment):
    def edit(listing):
        listing.remove(it := rule(listing, comment))
        return f"nft delete rule inet filter forward handle {it['rule']['handle']}"
    return edit


scene("""table inet filter { chain forward { type filter hook forward priority 0;
  ip daddr 10.9.1.0/24 drop comment "a"
  ip daddr 10.9.1.0/24 drop comment "b"
}; }""", False, deleting("a"), deleting("b"))
