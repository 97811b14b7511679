# Two folders made one port a link and a LAN

**Found by** the model tester `imports`.

**How it showed.** A route by a third gateway on a /24 was `unknown`, with a suspected loop.

**Cause.** Each folder's links were united, whole and in parts.

**Fix.** A segment that is a LAN in any folder is one in all, if it has room for hosts and both ends keep their addresses. Otherwise the gateway may be a mistake, and stays in doubt.

**Tests.** `crates/feeds/tests/feeds/cabling/healthy.rs`.

**Cost.** On a wide subnet, a mistyped gateway reads as a router with no dump, as it does in one folder.
