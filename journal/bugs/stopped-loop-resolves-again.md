# Further ways in which a null route ended the page for a loop

- **Found by** the model testers `bells` and `keeper`. Each time the alert was resolved, or never began, with a prefix lost everywhere.
- **An old loop.** It had outlasted the history, and its host port was down. The stand-in for the cut before the loop had that port down too, so the loop didn't seem to have begun the outage.
  The alarm now keeps that its witness was reached before its step. Test: `loops::an_old_loop_that_is_stopped_while_its_port_is_down_…`.
- **The rest of the set.** One subnet of the route was put back or waived, or the loop was stopped before it paged and its witness mended. What came after a loop followed single headers, and had no step to retry.
  Now the loop's alarm turns into one for the black holes of its step (`alarms/heirs.rs`), so dry runs find each header that is left. That replaces the guesses among a loop's routes.
  Tests: `loops::a_stopped_loop_pages_until_each_subnet_…`, `a_waiver_for_a_part_of_it_…` and `a_loop_that_is_stopped_before_it_pages_…`.
- **No page of its own.** The loss shared the alert of any earlier one on its switch. Now only those of its own step or header count. Test: `loops::a_stopped_loop_pages_apart_…`.
- **Through a restore.** See [restore-follows-only-witnesses](restore-follows-only-witnesses.md).
- **What failed.** At first a loop that an expected port stopped left a page (seed 7010). The same later steps now excuse it as excuse a single header.
- **Cost.** An alarm of a loop stores one more header. A loop that has paged, or whose change replaced anything but routes to other switches, takes one more round and one more dry run when it ends. Not measured.
- **Left.** A prefix that isn't the witness, and that loops again by another change just when the witness is mended, is not followed further. That is from reading, and wasn't reproduced.
