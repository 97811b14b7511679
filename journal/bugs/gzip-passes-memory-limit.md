# Gzipped bodies got past a gateway's limit on memory

**Found by** the model tester `clients`.

**How it showed.** Sixteen bodies of 7 MiB took a gateway to 7.6 GiB.

**Cause.** They counted at their packed size.

**Fix.** They count as they are unpacked, and for the whole of a plan or a diff too.

**Test.** `test_gzipped_bodies_count_at_their_unpacked_size` in `python/tests/test_http_input.py`.

**Cost.** Such bodies get 503 when plain ones would.
