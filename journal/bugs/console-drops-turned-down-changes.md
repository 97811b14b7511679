# The feed dropped turned-down changes

**Found by** the model tester of the console.

**How it showed.** Of 30 that the gate turned down in a burst, the feed showed 20, with no sign of a gap.

**Cause.** It asked for the latest 20, and ignored that the page had a successor.

**Fix.** It asks for a thousand, and a row says so if there are more.

**Test.** `test_every_turned_down_change_of_a_burst_is_listed`, in Chromium.

**Cost.** A page that is opened fetches up to 1 MiB more.
