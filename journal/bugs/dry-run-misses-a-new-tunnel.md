# A dry run missed a tunnel that was reported while it waited

- **Found by** a model tester (`gate`: `dry-run-new-tunnel`).
- **It showed** as `safe` on a cut where a check from scratch says `unsafe`.
- **Cause.** Which shards to ask was decided from the targets at the time of asking, and the answer could be of a later cut.
- **Fix.** It is asked again if one of its steps has come to write to a target.
- **Tests.** `gate/tests/dry_runs.rs`.
- **Cost.** One more trial in that case.
