# A starved promise run didn't settle in two minutes, with no switch stale

- **Found by** a developer (a model), once, on 73f5a3c6. It isn't [the lost sign-off](sign-off-lost-in-a-move.md): the last audit has no stale or held switch.
- **How it showed:** for four minutes leaders changed every few seconds, and up to 25,655 steps had no stored verdict. Every client then got its answers. The first late notice came at 279 s, and the load ended at 312 s.
  After the last step (34638), 122 more notices came, about steps as far back as 3324. So rewinds over 31,000 steps were still owed when settling began.
- **Likely cause, not shown:** those rewinds took more than two minutes on starved cores, and kept `late_reports` or `suspicions` above 0. A rewind that was stuck, or a replica that never caught up, would leave the same record.
- **Done:** a run that fails to settle now records the status, which names the count. No limit changed, and the product didn't.
- **Not tried:** reproducing it. No expected failure shows it.
- **Since then,** a rewind that takes too long is [given up with a line](../no-silent-endings.md), and `status` shows the oldest open case.
