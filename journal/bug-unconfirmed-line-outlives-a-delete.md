# A line that only a stopped node has outlives a delete

State: open

**Found by** a review of what the manual said that a delete leaves.

**How it showed.** A request reaches one replica, and is never acknowledged. That node stops, and a delete returns. When the node starts, its peers copy the line, and a complete search has it.

**Cause.** A delete is the list of lines that one search found, and no running replica had this one.

**What a fix needs.** None was built. A refusal would have to cover every delete while any node is down, since nobody knows what that node holds. A leaked secret would then stay
readable for as long as the node is away. Or the returning replica could drop the batches that its peers lack. That is safe only if neither of them has lost a disk meanwhile,
and a mistake deletes saved lines. Neither keeps the line out for certain: its sender was told to retry, and a retry after the delete is a new line.
Running the delete again once `status` is healthy removes it.

**Test.** `TestAnUnconfirmedLineOnANodeThatIsDownIsDeletedToo` in `internal/server/node`.
