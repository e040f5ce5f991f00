# A rule on most fields misses a shipped record of over 8 MiB

State: fixed

**Found by** an independent test of rules.

**How it showed.** `team:=pay` routes no piece of such a record, and `path:=/healthz` drops none. All are stored in the dataset that they were sent to.

**Cause.** `ship` sends the pieces as plain text, and repeats only [ten fields](bug-rules-miss-pieces-of-a-line.md) in them.

**What failed.** Repeating every short field leaked masked values, since later pieces lack the text that a mask needs. Giving them to the first piece alone would split a line between datasets.

**Fix.** [Each piece comes with its line's start](bug-mask-misses-text-across-pieces.md), whose fields the rules read. [Those further in](bug-rules-miss-far-fields-of-pieces.md) are still missed.

**Test.** `TestARuleOnAnyFieldTakesEveryPiece` in `internal/write/intake`.
