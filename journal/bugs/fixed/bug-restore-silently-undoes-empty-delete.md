# A restore undid a delete that had found no line, without its notice

State: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After `--forget-query` had matched nothing, a restore brought the secrets back, and did not say to repeat the delete. The dry run had promised that they would stay away.

**Cause.** Only such deletes as listed a line were counted.

**Fix.** All are, and the dry run no longer makes that promise for `--forget-query`.

**Test.** `TestARestoreSaysToRepeatADeleteThatFoundNothingAndKeptNoQuery`.
