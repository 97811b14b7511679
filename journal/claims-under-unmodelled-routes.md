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

## Taking the route at its word

That left three missed pages and two needless ones, most known only by reading. All five were reproduced in `paging/unmodelled.rs`, and so was a sixth: a tunnel that comes and goes over a floating null route.

The misses had one cause. An unmodelled route claimed nothing unless a sweep had seen it replace a claim, so ignorance meant silence. Now ignorance means a page:
**the route is taken at its word, except for the unused part of a summary.** A summary is a prefix in which some switch has a claim. A route that keeps a real action under its rule is handled as any other.

| what the switch did with the address before | when the route is withdrawn | when a modelled route of its prefix replaces it | a null route elsewhere, meanwhile |
|---|---|---|---|
| Claimed it | Owed | Owed | Pages |
| Not known, or leaked it | Owed | Owed, unless it is a summary or the new route relays | Pages |
| Forwarded or dropped it, and no switch has rerouted it since | Owed, unless it is a summary | Owed if the new route drops, unless it is a summary | Silent within a summary |

A claim that fell to a wider unmodelled route counts as lost at that moment. So another switch's later loss decides, as it does for any debt, and that can be expected.
The record of pages gained the optional `unused`. Each shard keeps its 4,096 widest prefixes, and the rest page.

| option | outcome |
|---|---|
| Owe everything at any end of the route | On paper: an aggregate whose next hop was missing from the first dump pages for good |
| Owe nothing when a route of the same prefix follows | On paper: BGP tries other paths before it withdraws, and a null route is such a route |
| Never count a null route that only an unmodelled route makes wanted | On paper: it silences a null route in front of a GRE tunnel |
| Call a route a summary if its own switch has longer ones | On paper: a shard sees only its own routes, so the answer would depend on the cuts. Claims outside the shard are read as for leaks |
| Let only new routes end what is known to be unused | Built first. By reading, a spine that withdrew its route to the tunnel fell to the excused null route. Now withdrawals count too, except those of a prefix that was given up |

**Wrong guess:** that a guard which passed before the change proved something. `a_rack_in_it_that_a_spine_discards_...` had passed on the needless page. It now checks the destination.

An older test wanted silence when an unmodelled /16 with nothing inside became a null route. That is one of the missed pages. It now wants silence for a summary, and a page otherwise.

## What is left

In the first three, the log is the same whether the route is a tunnel or only forwards. Telling them apart needs importers to say which.

- An aggregate that is unmodelled from the start, and discarded on another switch, pages for its unused part until it is modelled. So does one that a switch reroutes meanwhile.
- A summary that was unmodelled from the start loses nothing if a route of the same prefix replaces it, even a null route.
- Withdrawing a route that was never modelled pages for all its addresses, even unused or retired ones. That is new, and the price of the missed page.
- If a rack is retired under such an aggregate, and a spine then withdraws it with no `expect`, that verdict suspects a black hole. It pages until the next sweep.
- By reading, the proxy gives an unmodelled entry a rule and no route. Nothing delivers its addresses in the tables, so its deletion leaves nothing owed.

No cost was measured at size.

## A doubt about `findings_of`

A model reader asked whether `engine/src/audit/growth.rs` is wrong to treat all headers as wanted. By reading, it is right. After the step, that only adds findings, and sweeps do count owed headers that nothing delivers.
Before the step, the acceptance held for every header that can be excused, wanted or not. The bulk judgement beside it has the stand-in want them all too, so the two agree.
