# A withdrawn waiver came back under a leader whose clock was behind

- **Found by** a model tester (`oncall`: `withdrawn-waiver-comes-back`).
- **It showed** as a loop that the gate recorded as expected.
- **Cause.** A withdrawal only moved the expiry to the present, and each leader held that against its own clock. So it went for one that had expired. A waiver or a vouch from a fast leader also lasted too long.
- **Fix.** That a waiver has ended is logged (format 4). A waiver or a vouch that a new leader finds dated ahead begins then, and keeps its length.
- **Tests.** `fleet/waivers.rs`, and `waivers_of_format_3_are_kept`.
- **Cost.** A leader with a wrong clock, either way, can end a waiver early for good. Its faults then page.
- **Left.** Under a leader whose clock is behind its start, a waiver or a vouch that still runs is counted afresh, and so can last twice its length (`tempo`: `expired-vouch-comes-back`). The log doesn't say how much of it had passed. No fix was tried, and it is an expected failure.
