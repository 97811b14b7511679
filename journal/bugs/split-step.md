# A change of leader tore an atomic step

**Found by** the model testers `clients`, `gate` and `record`.

**How it showed.** The leader died while a long step's verdicts were on their way. Most of a turned-down file was then recorded, a recorded one was
recorded again, or a looping dry run passed. With no fault, a step whose `seq`s were used up got `safe` for some lines and `refused` for others.

**Cause.** The gateway settled each line as its answer came, and sent only the open ones to the next leader, as a step of their own. Repeats are looked up line by line.

**Fix.** The gateway gathers the answers to a dry run or an atomic step, settles them once one leader has given all, and otherwise sends the whole again.
An atomic step is a repeat only if all its lines were recorded at one position. Otherwise all are refused.

**Tests.** `crates/gateway/src/core/tests/steps.rs`.

**Cost.** A dry run's first verdict waits for its last. Lines that were recorded in separate steps and are sent again as one atomic step are refused.
