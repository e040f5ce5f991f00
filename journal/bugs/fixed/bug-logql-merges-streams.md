# Two pushed streams count as one series

State: fixed

**Found by** a review of [the fix for a line's labels](../../queries/pushed-labels.md).

**How it showed.** `count_over_time({job="a"}[1m])` added up streams that differed only in `tier`, so a threshold on one stream could fire for their sum.

**Cause.** A series had only the labels that the settings list as a stream's.

**Fix.** It has every label that was pushed.

**Cost.** Such a query reads all of each line's fields. A `sum`, with or without `by`, does not.

**Test.** `TestStreamsThatDifferInAnyLabelAreTwoSeries` in `internal/read/loki`.
