# After an outage, a count by a field with many values stayed partial on a healthy cluster

State: fixed

**Found by** an independent tester of the core.

**How it showed.** An outage diverted 480,000 lines to one shard. A count by `message` over that range was then partial at any timeout,
and the nodes repeated it until the deadline.

**Cause.** A stand-in counts each diverted batch apart, with no credit, and failed once those tables passed 24 MiB. A gateway learnt which
batches may be folded only from a reply, so it never did. Those tables were also outside the count's bound on memory.

**Fix.** They count towards that bound. Past it, the stand-in names the batches and counts nothing. The gateway starts over with those
known, so that only batches with a second copy are counted apart. If those are still too much, it omits the ones that their homes count.

**Cost.** The first such count on a gateway runs two or three times. If that would not fit its deadline it is partial, and the next is not.
A shard is still missing, with a reason, if batches with copies on two stand-ins alone hold over 24 MiB of values.

**Test.** `TestACountOfMoreDivertedValuesThanFitAReply` in `internal/read/search/diverted_test.go`.
