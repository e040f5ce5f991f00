# `status` named a hidden dataset that was being restored

State: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A narrow role saw its name and latest timestamp.

**Cause.** The problem had no `Dataset`, by which problems are filtered.

**Fix.** There is one problem for each dataset.

**Test.** `TestARestoreIsAProblemOfEachOfItsDatasets`.
