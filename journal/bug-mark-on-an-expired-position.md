# A restored virtual machine goes unnoticed once the batch in the marked position has expired

State: open

**Found by** the author of [the log's tags](bug-revert-outruns-its-mark.md).

**How it shows.** A node is put back with its memory, and fills the position of a gateway's mark with a batch that had arrived earlier than the lost one. That batch expires, and the node takes over 4,096 more before the mark comes.
The mark then passes, and a search is complete without the lost batch while its other holder is away. It lasts until that holder returns or the lost batch expires too.

**Cause.** The tag expires with its batch, and a mark that cannot be compared passes. The run has not ended, so nobody looks for the saved batch that the mark names.

**Left to try.** Look for that batch whenever a mark's tag cannot be read, as is done once a run has ended. It was not built.

**Test.** `TestRevertedMemoryWhoseMarkedPositionHasExpiredGivesNoWrongAnswer` in `internal/replication/replica`.
