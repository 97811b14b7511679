# On a starved machine the promise check's lies had nothing to alter

- **Found by** the models who ran the suite on busy cores.
- **How it showed:** on two cores with eight busy loops, the keyed clients had two answers by the end of the deck, and `tamper` missed eight lies.
- **Cause:** the load ended with the last fault, whatever the clients had got. The lies about dates also needed some fault to have cleared by chance.
- **Fix:** `wants.rs` lists what the lies need. While any of it is lacking the load goes on, and then one more fault is dealt. What was sent before still has only two minutes for its answer.
  Meanwhile the two clients that don't wait for verdicts hold back. One fault is made and mended on the idle cluster at the end.
- **Test:** `every_promise_holds_under_every_fault_and_every_check_can_fail`. Its report counts what it went on for.
- **Cost:** on a starved machine the test can run for 20 minutes more.
- **Left:** on one core that others share, the cluster never catches up with the deck's load. That fails `OnlyTime`, as it did before.
  Of two runs that were starved for three or four minutes and then given their cores back, both went on and got all that they lacked. One passed. The other didn't settle within two minutes, for a cause that isn't known.
