# A filter was clear while the deletion of its id was pending

**Found by** the model tester `gate`.

**How it showed.** An id was freed and used for another prefix. The new filter was clear first, replaced the old one on the device, and traffic looped.

**Cause.** A filter was narrowed by the one that it replaces in the record, and the device still had another.

**Fix.** A change isn't narrowed if a pending change writes one of its filters, or its switch has an overdue change.

**Tests.** `crates/cluster/tests/fleet/installs/overlaps.rs`.

**Not chosen.** Joining the earlier writers' footprints is narrower, but is quadratic along a chain of them.

**Cost.** A second write of a pending filter overlaps everything.
