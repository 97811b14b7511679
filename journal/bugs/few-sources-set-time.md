# A few sources set the time, and it was only partly taken back

**Found by** the model tester `time`.

**How it showed.** Two clocks of five were an hour ahead, and the other switches fell silent for 3 s. Their reports were then `unchecked`, and a loop was missed. After such a time was put right, a switch's next change waited for an hour.

**Cause.** Only the sources heard in the last two seconds voted. The stamps that a change must follow, the queued turns, and the times in the histories and the open cases were never taken back.

**Fix.** Silent sources count too, by [the rule for the time](time-by-special-cases.md). The time is taken back in all those places, once most sources say so or a change would wait for it.

**Test.** `two_fast_clocks_of_five_do_not_set_the_time_while_the_others_are_silent` and `once_all_clocks_are_put_right_nothing_waits_for_their_old_time` in `crates/truth/tests/time/unknown.rs`.

**Cost.** Reports that are dated before the time was taken back get `unchecked` lines. While half of the sources are silent, the others can't outvote a leader's wrong clock.

**Tried first.** Taking stamps back as soon as they were ahead of the clock. By reading, a new leader whose own clock is behind would have done that before any vote had come.
