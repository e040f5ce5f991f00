# A retry is stored twice if all its times lie just after a whole second

State: undecidable

**Found by** an independent test of retries.

**How it shows.** A request with no key has 40 lines timed to the nanosecond, all in the first 10 ms of a second, as a timer's are. Sent twice, it is stored twice. The manual called such times precise, and no longer does.

**The two histories.** In one, a clock gave the times, and the second request is a retry. In the other, a shipper added each line's hash or offset to a whole second, and the second request is another file's equal lines.
The bytes, the token and the address are the same.

**Tried.** [Counting such times](../../ingest/own-keys.md#options) took all requests of the second kind for precise, which loses acknowledged lines. Repeating is the safe way to fail. A key removes the doubt.
