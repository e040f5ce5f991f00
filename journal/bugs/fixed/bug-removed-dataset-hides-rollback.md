# Removing a dataset made replicas forgive a lost batch of any dataset

State: fixed

**Found by** an independent test of datasets.

**How it showed.** Two disks went back and were rebuilt while the only witness was paused. An empty dataset was removed, and that gateway then got complete answers with 0 of its 10 lines.

**Cause.** A mark named no dataset, so any horizon or boundary excused it.

**Fix.** A mark names its dataset in 16 bits, where earlier releases do not look. A confirmation marks a position of its own batch's dataset. A gateway keeps the last marks of four more datasets, and shows them when it connects.

**Cost.** Each mark in a write or a search takes up to 9 bytes more.

**What remains.** A mark of an earlier release is excused as before. So is a batch that its own dataset's boundary has passed, since a replica does not look for it in the archive.

**Test.** `TestAnotherDatasetsHorizonForgivesNoBatch` and `TestAGatewayKeepsTheMarksOfEachDataset`.
