# `watch --until` a time just ahead ended at once

**Found by** the model tester `clients`.

**How it showed.** With a time up to 10 s ahead it exited with 0, and missed a loop that was made before then.

**Cause.** Such a time is allowed for clients with fast clocks, and was taken to name the latest position.

**Fix.** The leader waits until the time has come. A watch with no start fixes its start first.

**Test.** `test_a_watch_until_a_time_just_ahead_lasts_until_then` in `python/tests/test_watch.py`.

**Cost.** A question about "now" from a fast clock waits for as long as that is ahead.
