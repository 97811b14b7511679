# `log members` said that the log had no leader, although it had one

- **Found by** the lead (a model), from a test of replacing log nodes that failed once, at a load average of over 500.
- **It showed** as "found no leader of the log".
- **Cause.** The 15 s for finding a leader ran on during the request. One that took longer, and then lost its link or its leader, wasn't made again. That this made the test fail is likely, but wasn't shown.
- **Fix.** The search begins afresh after a long request, up to five times.
- **Test.** `a_long_request_whose_link_breaks_is_made_again`.
- **Cost.** A command whose requests all break off late takes longer to fail.
