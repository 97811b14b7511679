# Copies of a cluster posted to the real webhooks

**Found by** the model tester `operator`, and an earlier review.

**How it showed.** A drill of 0.6.0 paged once it was upgraded. By reading, so did a copied folder after `log recover`, and a drill of a backup of 0.5.0 at the same addresses.

**Cause.** A log with no mark counted as the real one, and only `log restore` could give it a mark.

**Fix.** The first leader of a restored log with no mark logs one: that of a drill, if 0.6.0 held its posts. `log recover` takes `--drill` and `--take-over`, and needs one at other addresses. `log restore` needs one for a backup that has webhooks and no name.

A whole copy of a stopped cluster that is simply started, as by `up`, is still taken for the real one. It equals a cluster that has been moved, byte for byte.

**Tests.** `a_drill_of_0_6_0_stays_silent` and its neighbour in `tests/cli/stored_data.rs`, and `tests/cli/upkeep/copies.rs`.

**Cost.** Those commands need a flag. A real cluster whose posts 0.6.0 still held at its upgrade needs `log recover --take-over`.
