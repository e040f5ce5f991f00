# Any change beside a missing shard stops all ingest with keys

State: fixed

**Found by** a test of receipts on real processes. Release 0.3.3 did not have it.

**How it shows.** One shard is missing, and an operator adds a role, or a rule that matches nothing. Every request with a key, `_id`s or precise times now gets 503 until the shard returns, however new its lines are. `apply` had said that only the requests which the change alters would.

**Cause.** A change is followed by a survey of every shard, which shows that new lines have no first try. Beside a missing shard the survey cannot finish. The earlier release did not need it for a request that the change left alone, since it ran the earlier settings again. That went with the search for first tries.

**Fix.** A gateway keeps the last 8 rulebooks that it has used, if it has missed no change between them. While a change has no survey, a request to which the earlier rulebook gives the very same batches goes by the change before.
This looks for nothing, and guesses nothing: every try since that earlier change has made those batches. Each change names the one that it follows, so a gateway can tell that it has missed none.

**Options.** Keeping the earlier settings in the cluster again would also serve a gateway that has restarted, or was idle between two changes. But it brings back the history that receipts removed, for a case that needs a missing shard, a change and a restart. Such a gateway refuses, which is safe.

**Test.** `TestChangesBesideAMissingShardDoNotStopTheRequestsThatTheyLeaveAlone` and `TestARetryThatAnyChangeBesideAMissingShardAlteredIsStoredOnce` in `write/intake`.
