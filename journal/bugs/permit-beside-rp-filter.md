# A gated permit leaves the cut beside `rp_filter`

- **Open. Found by** the model tester `rigger`.
- **It shows** as a permit that is installed, but is logged as missing and deleted. A gated deny below it is then judged without it.
- **Cause.** The lowering leaves out a permit that alters nothing. The agent can't put it back at its gated priority, since it would then let through what `rp_filter` drops.
- **No fix was tried.** `rp_filter` is lowered to permits and denies, so ranking those above the gated filters would hide every later gated deny. The model would need a second list for each stage.
- **The way round it** is to gate the permit and its deny together.
- **Test.** `known_issue_a_permit_stays_beside_rp_filter`, which is expected to fail.
