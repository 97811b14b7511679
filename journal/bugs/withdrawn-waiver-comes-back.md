# A withdrawn waiver came back under a leader whose clock was behind

- **Found by** a model tester (`oncall`: `withdrawn-waiver-comes-back`).
- **It showed** as a loop that the gate recorded as expected.
- **Cause.** A withdrawal only moved the expiry to the present, and each leader held that against its own clock. So it went for one that had expired. A waiver or a vouch from a fast leader also lasted too long.
- **Fix.** That a waiver has ended is logged (format 4). While a waiver or a vouch runs, the leader logs its clock (`time.reading`), and a new one that is behind the last reading moves each back by as much (`leader/time/grants.rs`).
- **Tried first.** Beginning afresh what was dated ahead. It could then last twice its length (the model tester `tempo`: `expired-vouch-comes-back`).
- **By reading,** a waiver that an older release had withdrawn was migrated as running. It has ended if it names who withdrew it, or its length isn't whole seconds, as every grant's was.
- **Tests.** `fleet/waivers.rs`, and the two in `leader/waivers.rs`.
- **Cost.** A small log entry every hundredth of the shortest length, from 0.1 s to a minute. A leader whose clock is ahead shortens each by as much, for good, since that looks like an outage. Its faults then page.
- **Followed by** [waiver-outlasts-an-outage](waiver-outlasts-an-outage.md). Older releases logged no reading, so the first leader after the upgrade goes by each start alone.
