# The agent put the old premise back under a gated route

**Found by** the tester `premise`, a model. The [premises](tables-worked-out-from-a-dump.md) had made it.

**How it showed.** The difference of two dumps passed the gate. Within 10 s the agent reported the router's old premise, which the awaited route broke. Two reports were `unknown`, and one paged.

**Cause.** Nobody installs a premise, so the agent awaited none.

**Fix.** It awaits those of a change that names some, for as long as it awaits a rule that it read with them. Then the router's own go out, in the report that corrects the rule and with no complaint of their own. Those that a bare `clear` removes are put back at once, as before.

**Test.** `a_gated_premise_stays_for_as_long_as_its_route_is_awaited`, in the agent's `gated_tests.rs`: installed, overridden and given up, each with and without a restart.

**Cost.** None known.
