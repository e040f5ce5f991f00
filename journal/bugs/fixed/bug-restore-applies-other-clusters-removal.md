# A restore applied one cluster's removal of a dataset to another's lines

State: fixed

**Found by** an independent test of backups.

**How it showed.** Backups of two unrelated clusters were restored together. One had removed `pay`, and the other's `pay` came back empty, with exit 0.

**Cause.** [An earlier fix](bug-chain-revives-removed-dataset.md) took any later cluster for a successor. Nothing records descent.

**Fix.** Such a restore is refused before it writes a line. A successor's backups have all its lines without the predecessor's.

**Test.** `TestOneClustersRemovalTakesNoLinesOfAnother` in `cluster/backup`.
