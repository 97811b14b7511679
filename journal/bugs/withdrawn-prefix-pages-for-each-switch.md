# One withdrawn prefix paged once for each switch

- **Found by** a model that tried the product as an operator would.
- **How it showed.** A prefix was withdrawn everywhere, and paged four times.
- **Cause.** No audit names a root cause for a prefix that nothing delivers, so each alarm was named after its own switch.
- **Fix.** Alarms for the same lost header are named after the first, and share its alert.
- **Test.** `a_prefix_that_every_switch_withdraws_pages_once` in `faults/tests/tracking/paging/cases.rs`.
- **Left.** A switch that pages while the prefix is still delivered elsewhere has a root cause, and so an alert, of its own.
- **Cost.** None is known. Nothing was measured.
