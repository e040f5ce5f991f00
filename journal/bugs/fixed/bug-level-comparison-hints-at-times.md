# `level>=warning` gets a hint about times

State: fixed

**Found by** a tester's lead, which was then shown on real processes.

**How it showed.** The term is searched for as text, as documented. `level>=warn` got the hint that lists the levels, but `level>=warning` was told that times belong in `from` and `to`.

**Cause.** Only the six usual words were taken for levels.

**Fix.** Any word after `level` and a relation gets the hint for levels. A longer or shorter form of a usual word also gets the query. Another word, such as `notice`, gets none, since its lines are only some of a level's.

**Cost.** None.

**Test.** `TestAComparisonOfLevelsGetsTheHintForLevels` in `internal/model/query/syntax`.
