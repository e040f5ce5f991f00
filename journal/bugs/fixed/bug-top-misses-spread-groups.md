# `top` lacks the highest rows, well within the limit on groups

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** Over 658,000 groups on four shards, `stats count() by rid` and `top 5000` were `truncated` at any timeout, and a fifth to a third of their rows were not the highest.

**Cause.** Two shortcuts went by each shard's leading values. A shard with over 150,000 values sieved them, and a short `top` counted only
the leaders a second time. A group whose lines are spread over the shards leads on none.

**Fix.** If the rows are not provably the highest and there is time, the count runs again without the shortcuts. A shard then keeps up to a million groups.

**Cost.** Such a question takes longer: about 2 s in place of 0.3 s in that case, on a busy machine. A node's two large counts may each hold a million groups.
[With too little time](bug-truncated-rows-not-highest.md) the answer is partial.

**Test.** `TestTheHighestRowsAreFoundThoughTheyLeadOnNoShard` in `internal/read/search/count_sieve_test.go`.
