# A gateway that has missed new shards passes a flush without them

State: fixed

**Found by** an independent test of the archive.

**How it showed.** A gateway was down while shards were added, and started while control was. Its flush succeeded, and a recovery had half of the lines.

**Cause.** A flush went by the gateway's own map.

**Fix.** Flushes, backups and deletes need [a lease](../../cluster/leases.md). Control opens new shards only once every lease on a map without them has run out.

**Cost.** Adding shards can take 2 s longer.

**Test.** `TestAGatewayNeverVouchesForAMapWithoutAConfirmedChange` in `cluster/agent`.
