# A switch was trusted before the last of its refused reports had been sent again

- **Found by** the model tester `referee`.
- **It showed** as a recorded loop, after a collector had begun again at `seq` 1.
- **Cause.** Clashing, garbled and malformed reports are kept apart, and a resent resync knew its place only among its own kind. And a clash was mended by its earlier twin.
- **Fix.** A resync that was itself refused mends none of another kind, and doesn't stand for a malformed report. Clashes are mended in the order of their `seq`s.
- **Test.** `a_switch_is_blind_until_the_last_of_its_refused_reports_has_been_resent`.
- **Cost.** A report that was refused before such a resync must be sent again too, or a second resync must. So must clashes that are resent out of order.
