# A refused line was recorded by a retry under its key, after a later line

- **Found by** a model tester (`steps`: `refused-line-recorded-out-of-turn`).
- **It showed** as `"recorded": false` and then `true` for one attempt, once an edit had added the switch that it named. The earlier line's route won.
- **Cause.** Such a refusal is remembered by the line's sending, and each run of a command was another sending.
- **Fix.** Under a key, a line's sending comes from the key, its place and its text (`Settings::sending_of`).
- **Test.** `late_copies::a_keyed_line_that_was_refused_for_a_name_is_not_recorded_after_a_later_line`. The script matches answers by `meta`, which the first refusal lacks, and so still reports a difference.
- **Cost.** A keyed line that was refused for a name, or for want of a base, needs a new key. Each keyed line is hashed.
- **The same for rights.** A line that was too broad for its credential was judged afresh under a stronger one, behind its switch's later lines. That refusal now holds too
  (`a_keyed_line_that_was_refused_for_a_right_is_not_recorded_after_a_later_line`). One for a switch that the credential may not change still doesn't, on purpose: any
  credential could then use up a key, and none of that switch's lines has been recorded.
