# Denies, older faults and overlaps

This closes the wrong pages that [pages from what is owed](pages-from-what-is-owed.md) left open. Each scene in `paging/overlaps.rs` for them was seen to fail first.

## A deny paid a debt

A debt was dropped when none of its packets was lost, and a deny at every entry makes that so. Now a prefix must also be delivered. No audit lists deliveries, so the stand-in becomes an entry with a null route for each prefix: an audit lists that just if something delivers it.
Never dropping such debts lost on paper, since each mended NAT would cost two audits in every sweep. So did tracing one header, which an ACL may well deny. One delivered port still pays for its whole prefix.

**Wrong guess:** that this would let the test of random networks do without its exemption for denied addresses. Seeds 179 and 1045 are another case: one entry loses an address, and then its own switch denies it. It is still claimed, so it was never owed.
Counting all that is claimed would page for every subnet that is fenced off on purpose. So a shard keeps up to 32 witnesses of verdicts wanted, for as long as they are claimed and lost.

## One header spoke for an older fault

In seed 3194 a header has one root cause from the base to the end, and no step begins it. Yet it was accepted: another header of its class spoke for it. That is the known issue of very many classes again, with filters in place of prefixes.

| option | outcome |
|---|---|
| Let a replayed header that says no overrule the others | On paper: only works if the older fault's header happens to be replayed |
| Group classes by what every switch does with them | On paper: a drain still has a group for each rack |
| Audit the tables before the step, and take out what had the cause | Chosen. It halves by classes, and then cuts by the filters that tell the witness from the replayed header |

It costs a second copy of the tables for what is being accepted, and an audit for each expected step whose fault still stands. That wasn't measured at size.
The first version gave each candidate its own budget, of 200,000 audits divided by the switches. Seed 473 then didn't end in four minutes. All candidates now share 1,024.

## An overlap ended an acceptance for good

The acceptance is now suspended, and keeps digests of the unexpected findings. It is back when none of them stands. Comparing all findings with those from before the mistake lost on paper: any other change meanwhile would spoil it.
The model got the same rule, and at once found that suspensions were lost in a sweep that replayed nothing else of their class.

## Seeds

Of the first 4,000 random networks, two fail without the exemption. In both, an entry loses an address, and then its last switch gives it up on purpose: by an expected shut in 1574, and by a route that denies in 1784.
That retires the address by design, and the judge doesn't know it. The model of sweeps agreed for seeds 0 to 699.
