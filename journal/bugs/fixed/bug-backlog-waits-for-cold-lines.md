# A backlog waits for cold lines, after any change

State: fixed

**Found by** a test of receipts on real processes. Release 0.3.3 had it only for requests that the change altered.

**How it shows.** A cluster has cold lines, and has once had a change of its rules, datasets or roles. A new request with a key is dated among the cold lines. All three replicas download the segments of that time before it is saved, and while the store is down it gets 503.

**Cause.** The gateway asks for the request's receipt, and a replica looked for that as for any batch, in every cold segment of its time. But receipts are cold only after a recovery, and have segments of their own.

**Fix.** The question says that it is for a receipt, and a replica then reads only cold segments that have receipts.

**Test.** `TestABacklogThatIsDatedAmongColdLinesDoesNotReadThem` in `server/gateway`. A first version made the segments hang, and passed without the fix, since a replica gives a hung segment up after about 20 s and the test sent again.
