# A second outage only joined the first one's alert

- **Found by** a model's reading of the code (row 2.32).
- **How it showed.** A prefix was announced, and a switch had no route to it. If "that switch has no route" already fired, nobody was paged.
- **Cause.** The announcement is safe, since the black hole stood before and only begins to count. Only verdicts gave a firing cause a second alert.
- **Fix.** `growth` notes a destination that a standing cause newly lists, whose findings stood before and didn't count. It pages with the label `position`.
- **Test.** `a_second_outage_that_a_safe_change_gives_a_firing_root_cause_pages_too`, which was expected to fail.
- **Cost.** Up to three more reads of a few headers' rules in such a round. The register has a new field, `additions`.
- **Left.** An audit lists 32 destinations of a cause, and fewer in large networks. One that it doesn't list has no page of its own (`a_second_outage_that_a_broad_root_cause…`, expected to fail).
