# A node's malformed count is a 400 for the client

State: fixed

**Found by** a review of release 0.1.0.

**How it showed.** The client was told "malformed protobuf message".

**Cause.** The error of decoding a node's reply was returned as the request's.

**Fix.** That shard is missing, and the others are counted.

**Cost.** None.

**Test.** `TestUnreadableCountsCostOnlyTheirShard` in `internal/read/search`.
