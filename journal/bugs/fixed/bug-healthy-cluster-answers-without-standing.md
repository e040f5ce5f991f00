# An answer was partial just after the cluster was healthy again

State: fixed

**Found by** a run of the tests on a crowded machine.

**How it showed.** After control had lost its state, a count with a minute to spare was partial in 2 ms, in about 1 run of 20.

**Cause.** The last node had been up for 0.3 s, and the gateway's [standing](../../cluster/listed-gateways.md) had yet to be renewed. A read waited for the lease on the settings, but not for that.

**Fix.** A read waits for it too, for a small share of its time, and at most 2 s. A first fix missed the quick path that a gateway with a lease takes, and still failed 1 run of 20.

**Cost.** An answer that stays partial for want of the standing is that much later.

**Test.** `TestAReadWaitsBrieflyForTheStanding` in `cluster/agent`, and `TestANodeThatRecoveredControlNeverHeardOfCanReturn` in `cluster/control`, which showed it only now and then.
