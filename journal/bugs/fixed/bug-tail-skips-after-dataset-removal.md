# One dataset's expiry made a tail leave out another's new lines

State: fixed

**Found by** an independent test of datasets.

**How it showed.** An empty dataset was removed, and an open tail left out 20 lines of `default` that came 20 s late, under a gap that blamed a retention.

**Cause.** A reply had one horizon, the latest of the tail's datasets, and the tail judged every batch by it.

**Fix.** Each batch in a reply carries its own dataset's horizon.

**Cost.** Up to 15 bytes for each batch in a reply to a tail.

**Test.** `TestAnotherDatasetsExpiryMakesATailSkipNothing`.
