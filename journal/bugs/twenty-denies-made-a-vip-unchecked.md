# Twenty denies turned a lost address into a warning

**Found by** the model tester `pages5` (find 4).

**How it showed.** A translated address whose server blocks 20 sources was lost, and only `HopcheckUnchecked` fired.

**Cause.** The headers that were delivered took over 256 matches, so the engine called them unknown.

**Fix.** Past that bound it gives wider matches that hold them: first without telling sources apart, and then one for all.

**Test.** `a_translated_address_stays_owed_however_many_sources_its_server_blocks` in `crates/faults/tests/tracking/paging/firewalls.rs`.

**Cost.** Such a debt also holds headers that were denied. They page if something later drops just them.
