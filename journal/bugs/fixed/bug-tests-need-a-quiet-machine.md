# Tests of relays and of shared machines fail under the race detector on a crowded machine

State: fixed

**Found by** two runs of CI, at load averages of 100 to 290 on 32 cores.

**How it showed.** Four tests of relays never saw a whole search go through relays in 30 s. Two tests that restart a node under another's `--machine` waited in vain for it to rejoin.

**Cause.** The first four need one search with no hedge among 36 nodes, and ran beside the package's costliest tests. That is inferred: alone they pass in seconds, even on one core.
In the other two, control's log shows that the node took over 3 s to restart and was dropped. It is then rightly not added beside another replica on its machine.

**Wrong guess.** That [asking every machine for its clock](bug-distant-samples-wander.md) had slowed the relays. The builds before and after it took the same time, side by side.

**Fix.** The tests of relays run alone. One of the other two pauses control while the node restarts, and one no longer waits for a proof that it does not need. The assertions are unchanged.

**Two more.** In the more crowded run, `TestShortPageBesideAMissingShard` had its reply cut off and `TestStatsByManyValues` got a partial answer, with the package taking 1,091 s in place of 480.
They and 15 others that wait out a deadline now run on a fake clock, over a network in memory, with the same timeouts and assertions. Under `-short` the package went from 123 s to 21 s on a crowded machine, since most had run one after another.
Longer timeouts could not have served: a shard is given up after 15 s without progress, whatever the timeout. Sealing stays outside the fake clock's bubble, since pooled zstd encoders hold channels that a bubble may not share.

**Cost.** None. The product is unchanged.

**Test.** `internal/read/search/relay_test.go`, and `TestOneMachineNeverAcknowledgesAlone` and `TestRetentionGoesOnWhenAllNodesNameOneMachine` in `internal/server/node`.
