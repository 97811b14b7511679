# A brief fault is missed with no notice, after a stall and a change of leader

- **Found by** the model tester `assessor`. 45ad0c0e has it too.
- **It shows** when a source stalls, the leader changes, and its reports come in the order 3, 1, 2, of which the second is a resync. Two other switches change within the clock error of the first.
  That one's verdict is `unsafe` for a loop, but an inconsistency that stood for 640 ms gets neither a late finding nor `unchecked`. With no change of leader it gets `unchecked`.
- **Fixed,** with a random test: see [no doubt ends in silence](../no-silent-endings.md).
