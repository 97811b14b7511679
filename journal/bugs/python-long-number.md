# A long number in `meta` broke Python's `watch` and `history`

**Found by** the model tester `clients`.

**How it showed.** They raised `ValueError` at any change with an integer of over 4,300 digits.

**Cause.** Python's limit on converting digits to an `int`.

**Fix.** Such a number is read as a `Decimal`.

**Test.** `test_a_number_of_any_length_in_meta_is_read` in `python/tests/test_watch.py`.

**Cost.** None.
