# A gateway whose clock is a little behind takes a resend just past the retention as within it

State: fixed

**Found by** an independent tester who checked clients' records against the promises.

**How it showed.** A gateway's clock was 1.5 s behind. Keyed requests that it was sent again about 0.5 s past the retention got 200, and their lines went with the first copy.
With a clock 1 s behind, a retention of 15 s and resends 0.3 s past it, 7 of 10 requests had gone 13 s later on one shard, and 5 of 10 on three.

**Cause.** A gateway dates a batch by its own clock while that is up to 2 s behind the nodes', and it judged a copy's age by that date.

**Fix.** It judges by the latest that the nodes' time can be, which it already reads for relative ranges. A resend in doubt arrives anew. Both cases then keep 10 of 10.

**What was weighed.** A flat allowance of 2 s was not built. It would make a second copy of every resend in those 2 s, on right clocks too, and it is too little while two clocks differ by more.

**Cost.** One reading of the clock for each batch. A resend within the doubt before the retention's end gets a second copy. That is some milliseconds while the nodes' clocks agree.
With a node dead, another 10 to 50 s fast and a gateway that has restarted since, the doubt is that long. On one shard, a resend within it gets 503.

**Test.** `TestARetryThroughASlowClockArrivesAnew` and `TestAWriterGivesItsRouterTheLatestTime` in `internal/write/ingest`, and `TestTheLatestTimeIsTheNodesWhateverTheGatewaysClock` and `TestClocksThatDifferALittleAfterAJumpDateLines` in `internal/read/fanout`.
