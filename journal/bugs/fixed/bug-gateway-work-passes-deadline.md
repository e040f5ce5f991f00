# Five legal queries keep a gateway busy far past their deadline

State: fixed

**Found by** an independent test of members under a cap on memory.

**How it showed.** With a timeout of 2 s, these took from 5 s to over 25: 1,680 formulas, `math` after a `compare`, 120 nested aggregations, `label_replace` with 100 groups, and 1,900 classes for `detected_level`.

**Cause.** The parser worked out every column anew for each formula. `compare` fed its stages with no look at the clock, and kept every row that they had enlarged. A metric looked only between steps. Package `regexp/syntax` takes milliseconds to print each wide class.

**Fix.** The parser adds one column at a time. `compare` and the evaluator [take a meter](../../searching/charge-first.md), and `label_replace` uses the metered matcher, whose cost now grows with the groups. Classes are printed without the library.

**Cost.** `compare` copies each row for its stages.

**Test.** `TestParsing` and `TestLogQLMetrics` in `testing/limits`, `TestAnEvaluationEndsWithinItsStep` in `model/query/logql`, and `TestAComparisonKeepsNoRowThatItsStagesDrop` in `read/search`.
