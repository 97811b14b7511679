# A gated permit above a wider one left the cut

- **Found by** the model tester `rigger`.
- **It showed** as a permit that was logged as never installed, and deleted. A gated change of the wider permit was then judged without it.
- **Cause.** The lowering leaves out a permit whose packets a later one permits anyway. The agent took a permit to be idle only if no later filter at all could stop its packets.
- **Fix.** It looks no further than the first wider filter below, as the lowering does (`as_idle`).
- **Test.** `a_permit_stays_while_it_lies_above_a_wider_one`.
- **Cost.** That of [any idle filter](idle-filter-leaves-the-cut.md).
