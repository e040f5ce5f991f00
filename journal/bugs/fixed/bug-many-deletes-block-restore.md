# Hundreds of deletes kept a restore from finishing

State: fixed

**Found by** an independent test of backups.

**How it showed.** With 300 deletes, a page took longer than its request's minute, and each retry began it again.

**Cause.** Every line was matched against every rule.

**Fix.** `query.Sieve` folds 16 lines once, and rules out each rule whose words they lack, by the contract that an index relies on. Replicas use the same code.

**What is left.** A rule with no word, such as a bare expression or number, still reads every line.

**Test.** `TestASieveRulesOutManyFiltersAndNoneThatMatches`.
