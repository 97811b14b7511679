# The Python client hung, or called an outage a rejection

**Found by** the model tester `clients`.

**How it showed.** It hung for good after a change of folder, stayed on a paused gateway before the base was loaded, and on Python 3.11.2 raised `Rejected` when a gateway closed a handshake.

**Cause.** It read the credential's file at each renewal of a lease, took a gateway with no base for one that doesn't work, and knew only one of the errors by which `ssl` tells of a closed connection.

**Fix.** It keeps the authority's certificate, asks `/readyz?exclude=base`, and knows all three errors.

**Tests.** `python/tests/test_credentials.py` and `test_outages.py`.

**Cost.** None.
