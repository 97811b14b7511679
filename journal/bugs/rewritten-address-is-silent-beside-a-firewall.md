# A rewritten address can be silent beside a firewalled rack

**Found by** the judge of `paging/judge.rs`, in firewalled seeds 143, 273, 291, 471, 693, 737 and 883 of the first 1,000. It is open.

**How it showed.** No critical alert names a translated or tunnelled address that has a black hole. In each, other alerts fire.

**Cause.** In 143 the tunnel's loss has become a deny by the time of the sweep, so it isn't nominated, and no debt is left when the loss comes back.
In the five others that were read, a spine lacks the route to the translation's server, and an alert says so without naming the translated address. By reading, an earlier `expect` has that root cause accepted for it, by a header that the firewall never lets in.

**Tried.** Following a delivered header of each such address through the newest unsafe steps, as if it were their witness. All six still failed, so that was taken out. For 143, nominating all that is undelivered would walk every rewritten address after each unsafe step, and wasn't tried.

**Test.** `known_issue_a_rewritten_address_pages_beside_a_firewalled_rack`.
