# Under overload, each leader lost office within a second or two

**Found by** the model that ran the release's fault check, on seed 60207 (K54). It is one more cause of [a backlog that stores no verdict](backlog-stores-no-verdict.md).

**How it showed.** A release build, on four cores of a machine at a load of 200 to 300, had 360 leaders in 15 minutes, and 144 of them succeeded themselves. The stored position stood for over 250 s, and it went on so after the last fault.

**Cause.** A leader gave up office after 180 ms without a quorum. That wait grew with a node's own late ticks, but not with late peers, and the back-off ended as soon as a term's first entry was committed.
A new leader then takes in the whole backlog again, which makes the next silence.

**Fix.** Each node counts the silences that ended a working leader's office although its link stayed open. From the third on, each doubles the timeout, up to 32 times.
One is forgotten after every 5 s in which a quarter of the timeout would have done. A leader whose link has closed is waited for no longer than before.

**Tests.** The simulation's `congestion`. Before, 16 delays of 16 ended a term of office.

**Cost.** For up to 25 s after such an overload, or after three pauses or cuts of leaders within seconds of each other, a leader that pauses or is cut off is replaced later: after 240 ms to 4 s.

**Seed 60207 afterwards.** Two runs of a debug build with this fix had 55 to 70 leaders, nearly all while faults were dealt. Both still broke `OnlyTime`, because [the gate then kept every report off](gate-keeps-every-report-off.md).
While verifiers kept being killed, the stored position still stood for up to two minutes, as each restart replays the rewind window. That is unchanged.
A run that never settles reads back only part of the history, so it also reports `Durable` for the positions after that.
