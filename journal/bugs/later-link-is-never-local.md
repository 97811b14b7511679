# A link from a later folder was never local

**Found by** the model tester `imports`.

**How it showed.** A step that shut a link was `unsafe` only if the first folder lacked that link.

**Cause.** Local prefixes were worked out from the first folder alone.

**Fix.** The step that brings a link's subnet declares it. No other subnet is declared so, since it may be an outage.

**Tests.** `crates/feeds/tests/feeds/cabling/healthy.rs`.

**Cost.** None.
