# Keys and refusals were forgotten after 65,000 lines

- **Found by** a model tester (`known`: `key-forgotten`, `refusal-forgotten`).
- **It showed** as a retry that was recorded twice, or recorded after it was turned down or refused.
- **Cause.** The gate's memory was a set of rings in the leader's memory, and a key that had left one looked new.
- **Fix.** The rings stay, and a page that leaves one is logged as `Entry::Shelve`. The ledger keeps it in its segment, which is later than the attempt, and so is retained at least as long.
  Snapshots, backups and restores carry it with no more code, and an earlier release's rings need no migration. The ledger has a Bloom filter over each shelf.
  A message with a line that a filter lets through waits for a read, and all others behind it (`cluster/src/leader/recalling.rs`).
- **The same mistake elsewhere.** Edits, undos and administrators' orders are shelved too, as is the line that each gated step was. A copy that waited in the gate
  while 65,000 others were decided also lost sight of its original, so copies now share a `Fate`.
- **Not chosen.** Logging each attempt straight to the ledger: a failover can lose the step behind it, and only a ring can take the attempt back.
  A filter in the leader: a failover would wait for it to be built. A filter for each segment: it grows with the history, and each report would probe hundreds.
- **Tests.** `upkeep/old_attempts.rs` of the command, `shelves.rs` of the ledger, and those in `gate/src/memory.rs`.
- **Cost.** Ledger format 3, and a new kind of entry. About 25 bytes of history for each shelved attempt. Up to 64 MiB of memory for each of four shelves on each log node, which reads
  their keys at its start. Past some 50 million retained attempts, the reads for false positives slow the gate, and hold up reports while they last. That wasn't measured.
  A retry reads all its switch's later changes, one at a time, so an old one takes longer.
  What an earlier release has forgotten stays forgotten.
- **A turned-down change whose verdict retention has dropped** is refused while its attempt is still known. Its history is gone by then, and a refusal also says that it isn't recorded.
