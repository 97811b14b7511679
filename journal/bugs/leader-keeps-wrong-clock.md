# A leader kept its time after the machine's clock was put right

- **Found by** a model tester (`oncall`: `leader-keeps-wrong-clock`).
- **It showed** as a search of the last minutes that found nothing, and a time that named a cut with later changes, for as long as the node led.
- **Cause.** A leader reads the clock once and counts on, so that its timers and the history's age never step. Verifiers did the same for their whole life.
- **Fix.** A leader that is over a second from the machine's clock ends its term. A sole voter hands over to itself, which Raft ends with an election. Verifiers read the clock for each report.
- **Not chosen.** Following the step within the term. A step back would stop every timer, and one forward would [age the history](clock-ages-history.md).
- **Tests.** `upkeep/clocks.rs`, with libfaketime, and `a_leader_can_end_its_term_even_if_it_is_alone`.
- **Cost.** One change of leader for each step of its clock. Changes are dated by the old time until the handover.
