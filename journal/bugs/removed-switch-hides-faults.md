# A removed switch's local prefixes went on hiding faults

**Found by** the model tester `audits`.

**How it showed.** A null route stayed out of audits and alerts, because of a declaration by a switch that an edit had removed. The from-scratch checker agreed.

**Cause.** Nothing asked whether the declaring switch was in the network.

**Fix.** Its declarations are kept, and count again only if it comes back.

**Tests.** In `crates/compare/tests/declarations.rs`: `a_removed_switch_declares_nothing_until_it_is_back`.

**Cost.** None.
