# One slow rewind held up every late finding

**Found by** the model testers `record1` and `time3`.

**How it showed.** A tunnel into itself, among eight close changes, delayed an unrelated late finding by 65 s, even with the budget for work.

**Cause.** Each of its cuts took 2 to 6 million units of work, and the budget forgives 10 million for each. Rewinds went one at a time.

**Fix.** While verdicts keep up, one rewind at a time may overtake a pass that has taken 0.75 s.

**Tried and failed.** Forgiving less on small networks cut the delay to 4 s. But ordinary crowds with intents have cuts as dear, and `edits::nor_among_many` then had an `unchecked` step, even with half a million forgiven. With a million it still overdraws the budget.

**Test.** `a_slow_rewind_holds_up_no_later_late_finding` in `crates/truth/tests/time/gaps.rs`.

**Cost.** A verifier may spend one more core on rewinds. The slow one still takes its minute, audits wait for it, and two at once hold up the rest.
