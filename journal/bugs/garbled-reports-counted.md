# Counting reports with no readable `seq` trusted a switch too early, or too late

- **Found by** model testers (`sentry`: `same-garbled-text-counts-once`, `garbled-file-sent-twice-stays-blind`), and by reading.
- **It showed** as a loop that the gate recorded, after an earlier report had mended a garbled one, or after two with one text had counted as one. A garbled file that was sent twice kept its switch blind through a resync.
- **Cause.** Each such report was given a guessed `seq`, and whatever took that number stood for it.
- **Fix.** Nothing is guessed. The log keeps the digests of their `ops` in order, and each is mended by a later change with the same `ops`, or by a resync (`gate/src/garbled.rs`).
  One that comes again moves to the end of the list. It overwrites all that its earlier twin wrote, so it doesn't matter whether it is a retry.
- **Weighed, on paper.** Always demanding a resync is simpler, but a forgotten `seq` would then cost a full download.
- **Tests.** The five of `cli/blind_causes.rs` from `each_report_with_an_unreadable_seq_…` on, and those in `garbled.rs`.
- **Cost.** A report whose `seq` and `ops` are both unreadable, such as one that is laid out over many lines, now takes a resync or `switch retire`. The list is stored as `gate.unreported`, and `gate.lacking` is still read.
- **Followed by** [earlier-twin-mends-garbled](earlier-twin-mends-garbled.md).
