# A wide outage that was mended went on firing for minutes

- **Found by** the model tester `herald`. One change lost 8,000 prefixes, and the next brought them back on another port. The alert ended after 59 s, and after 324 s for 20,000.
- **Cause.** An alarm that has fired tries its own routes before it ends. A round tried 250 headers, and for that it listed all of them, and read all the change's routes twice.
- **Fix.** A round lists them once, and goes on for its half second. The scenes now take 12 s and 45 s, in a development build on a busy machine.
- **Test.** `outages::a_wide_outage_is_resolved_promptly_…` in `tests/tracking/paging`.
- **Cost.** That part of a round can take a second of processor time.
- **Left.** The time still grows with the prefixes, and with the network's switches.
