# An unset variable widens a delete

State: fixed

**Found by** asking what a caller's mistake does, once a delete with no range covered every timestamp.

**How it showed.** A Go caller that left `DeleteRequest.From` empty deleted at every timestamp, where 0.3.3 refused it. In the API, `"dataset": "$UNSET"` deleted from every dataset.

**Cause.** The API tells an empty `from` from an absent one, but Go's `omitempty` made the first into the second. An empty `dataset` counted as absent.

**Fix.** The Go type sends `from` even if it is empty, unless `AllTime` is set, so gateways of either release refuse the mistake. An empty `dataset` is refused too.

**Test.** `TestAnUnsetVariableDoesNotWidenADelete` in `internal/server/gateway`.
