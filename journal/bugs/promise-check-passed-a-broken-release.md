# The promise check passed on a release with many bugs

- **Found by** the model testers, whose own recorder failed on 09f60b3 in nearly every run.
- **Cause:** its clients sent only small steps, named nothing that an edit removes, and never used `undo`. The Rust client made up for missing answers, and dropped the calls that it left, so no late copy was delivered.
- **Fix:** [set scenes](../promise-check.md#the-set-scenes) of plain gRPC calls, with 19 planted lies.
- **Test:** `each_call_of_the_scenes_has_its_one_answer_and_no_late_copy_alters_anything`. On 09f60b3 the scenes break `Atomic`, `OneAnswer`, `DueAnswer` and `LateCopy`, and then hang before those of `undo`.
- **Tried:** going on straight after SIGSTOP. On a busy machine a verifier still answered, so the scenes wait until a process stands.
- **Cost:** 10 to 25 s, beside the other tests.
- **Since:** the random load has a client that makes answered calls again: atomic steps, edits, intents, waivers and vouches. Four lies show its check.
- **Left:** the random load has no `undo`, no large steps and no late copy of a load or a webhook.
