# The gate moved traffic onto a link whose gateway had failed

**Found by** the model tester `agent`.

**How it showed.** The agent had marked the routes over that link as unmodelled. A gated route by the same port was `safe`, and real packets were lost.

**Cause.** Only existing routes got the doubt.

**Fix.** Such a link joins the management ports in the premise about where routes may lead. That holds for a failed entry, and for any other doubt about all the neighbour's addresses. The agent follows its linked neighbours' entries even where no route uses them.

**Tests.** `crates/feeds/tests/feeds/reserves.rs`.

**Cost.** A move onto the link is `unknown` until the entry is mended or dropped.
