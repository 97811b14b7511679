# The gate let a filter move the end of a blind switch's tunnel

- **Found by** the model tester `warden`.
- **It showed** as a recorded `safe` for a `decap` filter, after which the mended report was `unsafe`.
- **Cause.** Only a switch's route lookup counted as a tunnel's end. That also missed a route behind a port with `u_turns: false`.
- **Fix.** Any action that decapsulates counts, wherever it acts.
- **Test.** `the_end_of_a_tunnel_that_a_blind_switch_could_use_does_not_move`.
- **Cost.** None.
