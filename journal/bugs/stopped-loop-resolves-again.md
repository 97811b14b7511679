# Further ways in which a null route ended the page for a loop

- **Found by** the model testers `bells` and `keeper`. Each time the alert was resolved, or never began, with a prefix lost everywhere.
- **An old loop.** It had outlasted the history, and its host port was down. The stand-in for the cut before the loop had that port down too, so the loop didn't seem to have begun the outage.
  The alarm now keeps that its witness was reached before its step. Test: `loops::an_old_loop_that_is_stopped_while_its_port_is_down_…`.
- **The rest of the set.** One subnet of the route was put back or waived, or the loop was stopped before it paged and its witness mended. What came after a loop followed single headers, and had no step to retry.
  Now the loop's alarm turns into one for the black holes of its step (`alarms/heirs.rs`), so dry runs find each header that is left. That replaces the guesses among a loop's routes.
  Tests: `loops::a_stopped_loop_pages_until_each_subnet_…`, `a_waiver_for_a_part_of_it_…` and `a_loop_that_is_stopped_before_it_pages_…`.
- **Taking turns.** A black hole's alarm that has paged turns likewise to the loops of what it cut off, and back. Test: `loops::each_prefix_pages_until_it_is_back_however_…`.
- **No page of its own.** The loss shared the alert of any earlier one on its switch. Now only those of its own step or header count. Test: `loops::a_stopped_loop_pages_apart_…`.
- **Through a restore.** See [restore-follows-only-witnesses](restore-follows-only-witnesses.md).
- **What failed.** At first a loop that an expected port stopped left a page (seed 7010), and so did an expected null route for a translated address (21024, 21798). The same later steps now excuse it as excuse a single header.
- **Cost.** An alarm of a loop stores one more header. A loop that has paged, or whose change replaced anything but routes to other switches, takes one more round and one more dry run when it ends. So does a black hole that has paged, if anything is left of its change. Not measured.
- **Left.** A loop that an earlier release saw stopped is still followed by single headers.
