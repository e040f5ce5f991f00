# The page and the terminal show totals and states that are not true

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** One answer showed different totals in its list, chart and fields. A clicked value with a newline gave "Complete, 0 lines". The
cluster view said healthy with a node dead. `count --by a,b` printed one "(none)" row.

**Cause.** Each request resolved its own range, the page wrote queries itself, and the cluster view stopped redrawing while any text was selected.
`--by` took its text for one name.

**Fix.** The first page fixes the range, and the gateway spells filters: see [one range for an answer](../../interfaces/page-one-range.md). The cluster view stays
current, and `--by a,b` is refused.

**Cost.** Scripts that gave `--by` two fields need `| stats count() by a, b`.

**Test.** `TestAnswers`, `TestClusterViewStaysTrue`, `TestALinkCopiedDuringASearchHasAFixedRange` in `web`; `TestTimesFieldsAndLevelsInATerminal` in
`cmd/shardlight`.
