# After an upgrade, a keyed request that mentions an old date is refused beside a missing shard

State: fixed

**Found by** an independent check of [the fix for redated retries](bug-redated-retry-crosses-upgrade.md), whose cost it is.

**How it shows.** The cluster version has risen to 5, and a shard loses two replicas. A new request with a key, `_id`s or precise times has a line such as `INFO saved Order(date=DATE)`, with a date from before the upgrade. It can get 503 until the shard is back, where others are diverted. That holds for an hour after the upgrade, and later only if its lines may be from before it. No line is lost or repeated.

**Cause.** An earlier gateway would have stored that line under the mentioned date, which no [survey](../../replaced/first-tries.md) rules out. Only the missing shard can say that there was no such first try. To divert without its answer would store a retry twice for good, since the two readings have different IDs.

**An idea that was not needed.** Another line of the request may be dated after the upgrade. That alone proves nothing: a line with no time of its own is dated anew at each try, a sender's clock may be ahead, and earlier rules may have dropped the line. It would have to be a line of the same batch, with its own time, that the survey rules out.

**Fix.** Gateways no longer read a request as earlier releases did. They look only for its [receipt](../../ingest/retry-receipts.md), whose time is that of the request's earliest line as it is read now. The price is that a retry which crosses an upgrade repeats if the upgrade dates its lines differently.

**Test.** `TestANewRequestThatMentionsAnOldDateIsDiverted` in `write/intake`.
