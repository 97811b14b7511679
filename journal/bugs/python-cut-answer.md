# Python took a cut answer for a clean audit

**Found by** the model tester `clients`.

**How it showed.** A connection that ended within the headers made `audit()` and `submit()` return an empty list.

**Cause.** `http.client` ends the headers at the end of the stream, and then reads an empty body.

**Fix.** An answer must have a length or be chunked, and must be whole. Otherwise the call is made again.

**Test.** `test_an_answer_that_is_cut_anywhere_is_asked_for_again` in `python/tests/test_connections.py`.

**Cost.** None.
