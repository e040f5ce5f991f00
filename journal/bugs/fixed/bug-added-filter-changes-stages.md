# Adding a filter to a query with stages can change what the query means

State: fixed

**Found by** an independent tester of the clients, by reading.

**How it showed.** The page adds a clicked value to the query. `/api | json` with `path:="v1/ users"` became one expression from slash to slash, with no stage.
After `where error:`, the added `|` was read as the field's value.

**Cause.** `Query.Where` joined the texts, and checked only that the result parsed.

**Fix.** It compares the result's conditions and stages with those of the two parts, as `Narrow` does for a query with no stage. If they differ, it spells the query afresh, or else refuses.

**Test.** `TestAFilterAfterStagesChangesNothingBeforeIt` in `internal/model/query/syntax`.
