# Lines of a dataset that was just added again escape a delete

State: fixed

**Found by** an independent test of deletes.

**How it showed.** Within 10 s of its return, a dataset took lines, which were backed up. A delete followed, and a restore brought them back.

**Cause.** Their arrival was the removal's horizon, which lay ahead, and so after the delete.

**Fix.** A delete covers arrivals up to every dataset's horizon.

**Cost.** None.

**Test.** `TestADeleteCoversTheLinesOfADatasetThatWasJustAddedAgain` in `model/shardmap`.
