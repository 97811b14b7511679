# A node that met damage while it installed a snapshot stopped at once

**Found by** an earlier review, by reading.

**How it showed.** The simulation shows the node's own damaged file in the snapshot that it has received.

**Cause.** Files that the node had already were linked unread.

**Fix.** They are checked before the snapshot is complete. Damage is noted like any other, so the node goes on voting, and the next transfer links nothing.

**Tests.** `damaged_links` in the simulation's `room`.

**Tried.** A node with a damaged ledger still takes no snapshots until its peers are whole, so its log grows: see `known_issue_a_damaged_machine_keeps_every_entry_while_a_peer_is_down`.
Two designs were dropped unbuilt. Making the ledger again from the node's own snapshot seldom helps, as the two share the damaged file. Borrowing the leader's snapshots needs room for a second history, and a full disk would cost the very quorum that the node stays for.

**Cost.** Linked files are read once.
