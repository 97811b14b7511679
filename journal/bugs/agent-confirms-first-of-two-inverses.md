# An agent confirmed an inverse that was being installed, once a second replaced it

**Found by** the model tester `fixes8` (find 1).

**How it showed.** Two installed changes of one route were undone. The first inverse was clear and slow to install. The second brought back the value that the router still had, so the agent confirmed both. A later change was clear, the first inverse landed, and a real ping looped.

**Cause.** A key has one pending value, and a change with none left counted as installed. Only the last replaced value was remembered, and only until the router was known up to the reading.

**Fix.** `mirror/replaced.rs` keeps every value that an inverse has replaced, until it shows, or until the cluster says that its sender has no time left and the router is known up to then. Until then its change isn't confirmed, and the last inverse isn't compared with the router.
A change behind an awaited one counts as awaited too, since its sender may begin to wait before the agent can confirm it. That hole was also there for a value that the router has already.

**Not chosen.** The cluster could refuse an agent's word for a clear change that a later one overwrites. But the agent would still confirm the second inverse, and the first one's own confirmation can overtake its report.

**Left.** A new agent confirms neither, but reports the first install, so the second inverse has to be gated again. A first `wait` that comes over 250 ms late can still cross the confirmation, as for a value that the router has already. No fix was tried: a confirmation would have to say that it rests on nobody having waited. `known_issue_a_first_wait_that_comes_just_after_a_reading…` is expected to fail.

**Tests.** `an_inverse_that_is_being_installed_is_not_confirmed_because_a_later_one_replaces_it` and the next two, and `nor_if_its_sender_begins_to_wait_only_while_it_is_behind_another`, in `agent/src/reporter/tests/pending.rs`.

**Cost.** The agent reads the record four times a second while such an install lasts.
