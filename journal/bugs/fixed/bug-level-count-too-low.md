# `overview` and `fields` give too low a count for a level

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** With six spellings of levels, `overview` printed `level=error 60` for 110 errors.

**Cause.** The terminal sums levels that differ only in case, and did so after the gateway had cut the list.

**Fix.** It asks for as many values as the gateway gives, sums them, and then cuts. A list that is still cut is shown by spelling,
with exact counts.

**Cost.** `overview` fetches 200 values of each field if one is `level`.

**Test.** `TestTimesFieldsAndLevelsInATerminal` in `cmd/shardlight/spelling_test.go`.
