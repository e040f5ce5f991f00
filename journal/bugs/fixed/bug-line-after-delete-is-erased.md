# A line that is sent after a delete is erased by it

State: fixed

**Found by** an independent test of deletes.

**How it showed.** A corrected import was sent just after a delete, through a gateway that was cut off from control and whose clock was 1 s slow. It got 200, and every replica erased it.

**Cause.** A gateway dates new lines after every delete that it knows of, and the delete did not wait for this one.

**Fix.** A delete returns only once every [lease](../../cluster/leases.md) on a map without it has run out, and a batch is sent only under a lease.

**Cost.** A delete takes up to 2 s longer beside such a gateway.

**Test.** `TestAGatewayNeverVouchesForAMapWithoutAConfirmedChange` in `cluster/agent`.

**Not done.** Having replicas refuse such a batch is not enough, since one stale replica's erased copy would stand for the retry.
