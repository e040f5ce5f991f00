# A lone slow search is refused as busy on an idle cluster

State: fixed

**Found by** an independent test of [the refusal of crowded searches](bug-overload-answers-partial.md), whose regression it was. It was never released.

**How it showed.** With 96 shards on three nodes, one slow expression got 429 at its deadline, where it had been partial. With 12 shards, two at once did.

**Cause.** A node's backlog was taken for other searches' work, but it includes a search's wait behind its own shards. The model had only three shards a node.

**Fix.** Nodes report the waiting work of all searches but the two costliest, and only that counts as a crowd.

**Cost.** A few bytes in each reply of a crowded node. Beside nodes of an earlier release, such searches stay partial.

**Tests.** `TestOneOrTwoSearchesOfManyShardsAreNoCrowd` in `read/serve`, and `TestASearchThatRunsOutOfTimeBehindOthersIsBusy` in `read/search`.
