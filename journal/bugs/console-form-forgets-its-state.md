# Tracing again left the turned-down change out

**Found by** the model tester of the console.

**How it showed.** After tracing a turned-down change's packet, the form traced without that change, and showed all paths delivered.

**Cause.** The form had no field for that state, or for a late finding's.

**Fix.** The field for the position names them, as `turned down 3`.

**Test.** `test_the_form_traces_again_with_the_turned_down_change`, in Chromium.

**Cost.** None.
