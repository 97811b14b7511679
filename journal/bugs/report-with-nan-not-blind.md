# A report that wasn't quite JSON made no blind spot

- **Found by** a model tester (`tally`: a lead).
- **It showed** with a `NaN` in `meta`, which Python's `json` writes. The report was refused, and its switch stayed trusted.
- **Cause.** `switch` and `seq` were read only from a line that was JSON throughout.
- **Fix.** They are read from the whole fields at either end, as for a line that is too long. [A later fix](bad-value-hides-switch.md) reads all of the line.
- **Tests.** `test_a_report_that_json_cannot_express_makes_its_switch_blind`, in `python/tests/test_client.py`.
- **Cost.** None.
