# Some HTTP calls ignored unknown parameters

**Found by** the model tester `clients`.

**How it showed.** `POST /v1/trust?dry_run=true` retired the switch, and `GET /v1/audit?position=1` answered for the present.

**Cause.** Calls with no parameters never read the query.

**Fix.** They read it as an empty set of parameters.

**Test.** `test_every_call_refuses_an_unknown_parameter` in `python/tests/test_http_input.py` tries each call that the API describes.

**Cost.** Such requests get 400.
