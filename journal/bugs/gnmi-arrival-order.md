# gNMI notifications were taken in the order of arrival

**Found by** the model tester `proxy`.

**How it showed.** A port's notification overtook a route's, and a proper drain was `unsafe`. Of two for one route, the older stayed in a trusted record.

**Cause.** Nothing compared timestamps, though the specification promises no order.

**Fix.** Each is held for `gnmi_delay_ms`, and they are applied in the order of their timestamps. Progress stops before the earliest that is held. One that comes too late makes the proxy subscribe afresh, which leaves a gap.

**Tests.** `one_switchs_notifications_are_taken_in_the_order_of_their_timestamps_too` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** Such a switch's verdicts come `gnmi_delay_ms` later.
