# An outage in the midst of a storm didn't page while that lasted (partly open)

- **Found by** model developers, as what [an earlier fix](pages-wait-behind-others.md) left.
- **How it showed.** One route flapped at 8,000 changes a second on a real cluster, and another prefix was lost everywhere. With `--after 1s` nothing had paged 27 s later.
- **Causes.** A round takes the newest 250 verdicts, and the others wait for a lull. And each of those 250 alarms read every later change of its switch, so a round took seconds, and the next one longer.
- **Fix.** `Arrears::take_lasting` takes 25 more a round out of turn: those that cut an entry off by a rule that is still there. `alarms/repeats.rs` has the alarms read a repeated change once.
  That scene now pages after 8 to 10 s, in a development build on a busy machine.
- **Tried.** The first part alone passed the test, whose rounds take no time, and changed nothing on a real cluster.
- **Tests.** `backlog::an_outage_in_the_midst_of_a_storm_pages_at_once_too` in `tests/tracking/paging`, and the one in `repeats.rs`.
- **Cost.** In a storm each round reads the verdicts that have come of age, and all newer ones, up to 500,000.
- **Left.** An outage still waits if its rule has been replaced (`known_issue_so_does_one_whose_rule_has_been_replaced`), if its witness keeps a path, or if 25 newer changes of its round are left standing too.
