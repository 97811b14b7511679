# An agent confirmed a change that was still being installed

**Found by** the model tester `connect6` (find 4).

**How it showed.** A controller gated a route that the router had already, and was slow to install it. The agent confirmed it at once, two later changes were clear, and it then landed and made a loop.

**Cause.** The router's having a value was taken for its install. Linux says nothing when a route is replaced by itself, so there is none to see.

**Fix.** The agent doesn't confirm such a change while a sender that waited for it has time left. It asks four times a second, and after a restart too. The leader also lists changes of the last 250 ms, whose waits may be on their way. Keeping the value pending for its whole 30 s was rejected: each reconciling write would close the gate for its rule that long.

**Left,** by reading. A first wait that comes over 250 ms after the verdict can fall into the 10 ms between the agent's question and its next progress report. It is then told `clear`, and the agent confirms as before.

**Test.** `but_it_is_not_confirmed_while_its_sender_may_be_installing_it` in `agent/src/reporter/tests/pending.rs`.

**Cost.** Such a change stays pending for up to half a second longer. If its sender waits and leaves the confirmation to the agent, it stays for 30 s.
