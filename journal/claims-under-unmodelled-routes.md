# Claims under unmodelled routes

The known issues said that an aggregate's unused part pages as lost after its route has been unmodelled for a while. That row was copied from [an old note](bugs/placeholder-pages-for-ever.md).

**Wrong guess:** that it still held. Ten scenes in `paging/unmodelled.rs` all end in silence on the unchanged code: since b71375d1, a route that stands in for an unmodelled one claims nothing.

But the old note had also said why that remedy lost on paper: it silences real outages. Nobody had tested that, and it did. Each of these tests failed first, with no alert left.

| missed page | remedy |
|---|---|
| A rack's route becomes unmodelled, and is then withdrawn. Neither step owed anything | Sweeps remember what each switch claimed until an unmodelled route took over (`sweep/hidden.rs`). The step that ends the route loses just that |
| A rack's route is withdrawn under an unmodelled aggregate of the same switch, which is then modelled again | The same |
| A prefix is lost, and unmodelled aggregates seem to deliver it for a while. That paid its debt for good | Nothing is paid for while an unmodelled route has it, unless a switch claims it |

## Options

| option | outcome |
|---|---|
| Owe all that the stand-in delivered | That is the needless page again |
| Owe the claim as soon as the route becomes unmodelled | On paper: a later loss would blame the wrong change, and page with no wait |
| Remember the claim, and owe it when the route ends | Chosen. It adds a field to the record of pages, which older records lack |

## What is left

- While an aggregate is unmodelled on one switch and discarded on another, its unused part pages. The alert ends with the rule. The real route may deliver those addresses, as a GRE tunnel would, so silence could miss a page.
- By reading: a route that was unmodelled from the start leaves nothing owed. Nor does one that came under its rule with no change to the route, or that replaced a leak. `HopcheckUnmodelled` warns while the rule stands.
- By reading: a hidden claim stays when its prefix moves to another switch and is retired there. It pages when the unmodelled route ends, until it is waived.
