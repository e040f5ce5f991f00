# A delete took the dataset that its query seemed to spare

State: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `admin delete 'secret NOT dataset:pay' --yes` deleted the lines of `pay` too.

**Cause.** A filter reads `dataset` as a stored field, which no line had.

**Fix.** A delete refuses a negated filter on that name, and points to `--dataset`.

**Cost.** Lines that do have a field `dataset` must be selected by a filter that is not negated.

**Test.** `TestADeleteCannotSeemToSpareADataset`.
