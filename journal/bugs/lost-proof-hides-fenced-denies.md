# After a panic, an engine with no proof overlooked some denies

**Found by** the model developer `engine`, reading the second session's containment of panics.

**How it showed.** With a panic planted in their last steps, nine of the kept cases got a wrong verdict or audit, such as `safe` for a loop.
A replica calls such a step `too_complex`, but `judge` and `audit` answer. It takes a panic, and none is known.

**Cause.** The proof shelves the denies that act only inside its fence, and the search reads those only for headers in the fence. With the proof gone the fence was empty, and the shelves stayed.

**Fix.** `Tables::forget_proof` takes back the shelves, as well as the hairpins. `drop_proof` doesn't, since its callers only load or walk.

**Test.** `compare/tests/panics.rs`.

**Cost.** A pass over the filters after a panic.
