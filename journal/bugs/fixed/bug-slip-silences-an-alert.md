# A slip in a probe's query silences its alert

State: fixed

**Found by** use. `level:error|stats count()` was searched for as text. A search says so in a hint, but the probe dropped its hints and answered 0.
**Fix.** A probe refuses a query that gets a hint about its syntax, so `up` falls at the first scrape. Hints that depend on the stored lines are counted in `shardlight_query_hints`, and the supplied rules warn on that.

| option | why not |
| --- | --- |
| fail the scrape on any hint | `error_code:*` gets the hint for a mistyped field in every quiet range. That alert would page whenever all is well |
| a label with the hint's text | It may quote a value from the logs, which would reach Prometheus' storage and make a new series at each change |
| a rule on `shardlight_query_hints > 0` | A busy gateway withholds hints from the data, and each such scrape would restart the rule's wait. The rules take the maximum of 5 minutes |

**Rare fields.** At first `oom_killed:true` got the hint in every quiet range, so a correct alert kept a ticket open for good. A probe now looks for the field in the 7 days before its range.
The whole retention would hide a renamed field for as long. Counting only the hints that offer a nearer name would miss a name that is simply wrong.

**Cost.** A probe of text that looks like syntax needs quotes. A probe with no matches may ask the shards a further question, as a search does.
**Test.** `TestAProbeDoesNotDoubtAFieldThatIsOnlyRare` in `internal/read/search/advise_test.go`, `TestASlipCannotSilenceAProbe` in `internal/read/search/scrape_test.go`, and with Prometheus `TestAnErrorStormASlipAndAMissingShardAllPage` in `internal/testing/alerts/alerts_test.go`.
