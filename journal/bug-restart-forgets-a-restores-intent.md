# Two restores at once can store a batch twice if nodes restart while a gateway is stalled

State: open

**Found by** the author of the fix for [two restores at once](bug-two-restores-at-once.md).

**How it shows.** Backups of two clusters have the same unkeyed lines, and are restored at once. One gateway stalls with a write on its way, and loses its claim. Meanwhile the members that had its intent restart or are replaced.
The other restore then writes the batch to another shard, and the late write lands too, so a complete count can have those lines twice. It was shown with stand-ins for the nodes, and not on real processes.

**Cause.** Intents are only in the nodes' memory. Control and nodes of earlier releases keep no claims or no intents.

**Left to try.** Store intents, or have a member refuse a restore's write whose intent it does not know. Neither was built.

**Test.** `TestAWriteThatOutlivesItsClaimAndItsIntentMakesNoSecondCopy` in `internal/cluster/backup`.
