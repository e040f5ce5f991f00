# Importing an export puts every dataset in `default`

State: fixed

**Found by** an independent test of ingest.

**How it showed.** By the manual's recipe, restricted lines became readable with any search token.

**Cause.** A request has one dataset, and the gateway drops that of an exported line.

**Fix.** Without `--dataset`, `ship` makes a request for each. Lines for one that it cannot write wait, and it exits 1.

**Cost.** Merging takes `--dataset default`. Other senders still store an export in the dataset that they name.

**Test.** `TestALineOfAnExportKeepsItsDataset` in `internal/write/ship`.
