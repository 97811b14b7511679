# A null route merged a gNMI switch's changes

**Found by** the model tester `proxy`.

**How it showed.** A loop of 500 ms was never reported, and one that never stood got a late finding.

**Cause.** A next hop on no port looks like one whose leaves are yet to come. While any route waited, all changes were merged under the latest timestamp.

**Fix.** A waiting route is joined only by the very next notifications that bring new groups, next hops or its own leaves. At any other, it is reported as unmodelled, and each change has its own time.

**Tests.** `a_null_route_hides_no_brief_loop` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** Several routes that come before their group are `unknown` until it does.
