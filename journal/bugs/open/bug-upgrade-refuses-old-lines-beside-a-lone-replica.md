# After an upgrade, keyed writes of older lines are refused beside a zone and a node

State: open

**Found by** the fault tool: `fault run --plain --nodes 9 --upgrade-from PROGRAM --faults pair/away --scenes 2 --seed 536828757`, with the program of 0.6.0. It breaks `available` about 540 times.

**How it shows.** A request has a key or precise times, and a line that is older than the upgrade. While a zone and one more node are away, it gets 503. Nothing is lost, and newer lines are taken.

**Cause.** An upgrade can change how lines are read, so it counts as a change of the rules. A request with an older line may have a receipt from before it, and a shard with one replica in reach cannot say for sure that it has none.
The guarantees allow this refusal, and the tool's judge does not. We first blamed the search for first tries without receipts, but the count is the same without it.

**Left to try.** Count only those upgrades that change how lines are read. Or let a lone replica with an arbiter answer for receipts, as it does for searches.

**Test.** None but that round.
