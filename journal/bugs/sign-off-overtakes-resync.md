# A sign-off overtook the progress from before a resync

- **Found by** a model, reading 12a4a768, and shown in the gateway's core. It hasn't been seen on real processes.
- **It showed** as a leader that never heard that progress, if the resync was behind more than one turn's lines. It would then doubt a stall that lost nothing, and only suspect a brief fault in it.
- **Cause.** The gateway sent its reports after each turn. `has_left` then dropped the progress, but the leader ignores any that comes behind a sign-off too.
- **Fix.** A sign-off that has replaced other reports waits for the lines that its call had sent before it.
- **Cost.** Such a switch stays a source for as long as its call's backlog takes.
- **Test.** `nor_does_a_sign_off_overtake_that_progress`.
