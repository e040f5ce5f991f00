# Retries from senders that have no key

**Decision.** A gateway keeps a record of each request that it refuses after a write may have begun. The next equal request takes that record, and is written as the same batches, so a sender with no key does not repeat its lines.

## The problem

No third-party sender sends an idempotency key. We ran real ones against a cluster with
every node paused, until each had been refused, and then resumed the nodes (3c4a0d7). Of
3,000 lines each, the Collector over gRPC had 3,000 stored twice and the Elasticsearch
client 1,382. Their writes had timed out at the gateway, and sat in the nodes' sockets.

The protocols allow that. But it happens exactly when the cluster is overloaded, adds to
the load, and doubles the error counts that engineers are reading.

## Options

- **Key every request by its content.** Wrong: two batches can be equal and both real, as a
  thousand equal access-log lines are.
- **Hold until the write ends.** The sender's own timeout then ends the request, with the
  same result.
- **Give every request a random key, and reuse it.** Keyed batches have a fixed home, so
  unkeyed ones would stop steering round a shard that is down.
- **One ticket for each refusal** (f80934e). The next equal request takes it, and is written
  with the same batch IDs and home shards. We built only this one.

The ticket's taker may not be the retry. Then the retry finds no ticket and gets new IDs,
so there are always as many stored copies as acknowledgements, or more. The same test now
finds no repeats from any sender, and requires that.

## What we left out

- **A sender that hangs up after a successful write** leaves no ticket, although it will
  retry. A client that closes its sending half looks the same, and still reads its 200. Its
  ticket would let an equal request be acknowledged and not stored.
- **Lines with no time** would get another arrival time, and so different content under one ID.
- **Other gateways** knew nothing of a ticket. They now [ask its holder for it](../bugs/fixed/bug-retry-at-another-gateway.md).
