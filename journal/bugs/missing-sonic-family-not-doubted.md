# A SONiC switch's missing IPv6 dump cast no doubt

**Found by** the model tester `imports`.

**How it showed.** With one switch's IPv6 routes left out, the import had no note, and was sure of no route.

**Cause.** SONiC's files have free names, and only CONFIG_DB was recorded by its content.

**Fix.** Each family's routes and APPL_DB are recorded likewise. A dump that lists nothing counts for a family that no other shows.

**Tests.** `crates/feeds/tests/feeds/missing.rs`.

**Cost.** A switch with only FRR's routes is `unknown` beside others with APPL_DB.
