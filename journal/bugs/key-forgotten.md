# Keys and refusals are forgotten after 65,000 lines (open)

- **Found by** a model tester (`known`: `key-forgotten`, `refusal-forgotten`, `old-repeat-refused`).
- **It shows** as a retry that is recorded twice, or recorded after it was turned down or refused.
- **Cause.** The gate's memory is a ring in the leader's memory (`gate/src/ring.rs`), and a key that has left it looks new.
- **Not fixed, for lack of time.** No fix was tried. It takes an index of attempts in the ledger's segments, kept as long as they are; a filter over
  that in the leader, so that a new line needs no reading; and a look-up for the lines that the filter lets through, which keeps each switch's lines in order.
- **A report that is repeated past the retention** is refused, and makes its switch blind. Its digest is gone, so it can't be told from the report of a
  switch that has started its numbers afresh, and to trust that would pass loops. Digests would have to outlive the retention.
- **Test.** `cli/late_copies.rs`, expected to fail.
