# After a restore a waived loss never paged, and a retired one did

- **Found by** the model tester `herald`. Each prefix was newer than the backup. The last row was made by 204e587a, and the others are what that fix missed.

| how it showed | cause | fix |
|---|---|---|
| The witness was mended before the restore, and the other prefix never paged | Only an alarm whose witness stood was handed over | Its change is handed over without the witness |
| The same if it began as a loop, or an expected shut had stopped its loop | Only black holes that waivers covered were | Loops and heirs are too |
| The same after a second restore | Its operations weren't written down if a dry run found it waived | They are written whenever it is examined, or retires something |
| The same, or only 64 operations were followed, if 45ad0c0e had stored the alarm | Nothing had it examined again | An alarm without `is_homeless` is examined once |
| A prefix that a change had retired with an `expect` paged | Waived alarms didn't hear of later `expect`s, and a retired witness was handed over | They do, and it isn't |

- **Tests.** `tests/tracking/paging/unheard.rs`.
- **Cost.** More alarms have their operations by name, in the stored alarms and the outbox.
- **Left.** An alarm hands over only what its switch had done when it was last examined. So a prefix that isn't its witness, and that a second rule has lost again since, is forgotten (`known_issue_a_filter_has_lost_it_again_…`).
  One of three runs of the tester's random script with waivers showed that, too late for a fix. It would need such alarms examined after each change of their switches.
