# A restarted log node stayed out while a proxied one was gone

- **Found by** a model tester (`vault`: `one-proxied-node-gone`). c0f4ea89 had made it.
- **It showed** as a log of five that stopped with four up, since one node's file called it `localhost` and its peers dialled `127.0.0.1`.
- **Cause.** The restarted node's guess at the silent one's address was compared with what the others had heard it call itself.
- **Fix.** A guess also agrees with the address that the others dialled. Two answers must still be the same.
- **Test.** `a_silent_node_is_the_one_that_others_have_heard_at_the_same_proxy`.
- **Left.** The same, if each peer has a proxy of its own for that node alone.
- **Cost.** None is known. Nothing was measured.
