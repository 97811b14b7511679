# An abandoned load with no header could empty a later base

**Found by** a model, by reading (K6).

**How it showed.** In a test, the bytes of an abandoned call reach a gateway after another load has been confirmed, and its hang-up comes a second later. The cluster is left with no base.

**Cause.** Only a client that sends `hopcheck-load` proved that it was still there after the leader had noted the base.

**Fix.** After that note the gateway pings the client over HTTP/2, which every gRPC library answers by itself. A connection keeps its order, so by the answer any hang-up has been read.
hyper has no call for a ping, so `gateway/src/presence.rs` puts one between its frames. Behind a proxy that ends HTTP/2, the ping reaches only the proxy, so the header is still needed there: to the gateway, that proxy is a client that waits.

**Tried.** Holding the first block for half a second, which only moved the limit. Refusing a load with no header would break clients that follow 0.7.0's manual. Failing its first call, so that a retry proves the client alive, is fooled by two late calls.

**Test.** `and_one_that_the_network_delays_however_late_its_hang_up_comes` in `tests/cli/loads.rs`.

**Cost.** Two round trips for each call of `Load`, in place of the half second. The gateway reads the header of each HTTP/2 frame once more.
