# Hints from stored lines come from probes after the answer

**Decision.** Once a search or count is complete, the gateway asks the shards about a field only if the answer leaves it in doubt, and
remembers the result for a minute. A probe is an ordinary search for the newest line, such as `"servce":*`, with an eighth of the timeout.

## The problem

`servce:payments`, `msg:slow` and `took:>500` on `750ms` all gave "complete, 0 lines". Three cases in `internal/testing/cases` failed so.

## Options

Only the last was built. The others were reasoned about, and not measured.

| Option | Why not |
| --- | --- |
| Each shard reports the query's fields with its reply | Exact and needs no round, but every scan pays, and the storage engine was being replaced |
| Compare with a cached list of names | A stale or cut list gives a false hint, and `errors.code` inside an array is in no list |
| Count by the field | Reads every value, where one line settles it |
| Probe for one line | Uses the matcher itself, so an absence is certain if every shard answers |

Names are listed only to find a suggestion. Memory can only withhold a hint: an absence is never remembered, and an example
value is used only if its line is in the range.

## What an ordinary query pays

An answer with lines proves each field that it requires, so there is no probe. An empty answer or a negated field costs one probe a minute
for each field, on each gateway. A comparison costs one a minute too, since `>=500` can find `503` and still skip `502, 200`. That probe leaves out the rest
of the query, so that it can be shared. The hint may therefore be about another service's lines. `order=88-4123` is often pasted text, and is
probed only if a stored name is near. The effect on the p99 wait was not measured.

## Pasted text

38,202 random runs of 1 to 6 words from public sample logs were each searched for in their own line, held as a message with no fields.
This was done with the parser and the matcher, and no cluster.

| Outcome | Runs |
| --- | --- |
| found | 34,807 |
| missed, with a hint from the text whose query finds the line | 790 |
| missed, as a filter on a field that the line lacks, and found in quotes | 977 |
| missed, with such a hint only if the whole answer is empty | 74 |
| missed with no hint: one well-formed quoted string with `\\` in it | 1 |
| refused, with the quoted spelling, which finds the line | 1,553 |

The 977 get their hint only if no other line in the range has that field. To do better, every empty `level:error 88-4123` would need a second search.
A first try left the hint for `-term` to empty answers. But `-DDEBUG` and `-m 644` match nearly every line, so options of well-known shapes
now get it always. A hint on every `-word` would be noise on `error -healthcheck`.
