# A chain of backups brought back a removed dataset

State: fixed

**Found by** an independent test of backups.

**How it showed.** A dataset was removed between two backups. Restoring both gave its lines to the readers of a new dataset of that name. If the name was unused, or had become an alias, the chain was refused.

**Cause.** A removal left only a horizon, which looks like expiry, and a restore revives expired lines on purpose.

**Fix.** The settings record each removal, and manifests carry those. A restore leaves out the batches that any of its backups calls removed, and needs no such dataset.
An independent test of this fix got past it through a successor cluster's backup, and by a second command. So a later cluster's removals count too, and a second command must carry the same ones.
An older backup alone still has the lines, which is how a mistaken removal is undone.

**What is left.** A removal under 0.3.0 is known only while its name is unused.

**Test.** `TestAChainBringsBackNoLineOfARemovedDataset`.
