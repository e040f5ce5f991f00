# Text that is stuck to quotes and a wildcard is searched for as another term

State: open

**Found by** an independent tester of searches.

**How it shows.** `host:"w-1"*0` is read as `host:"w-1"*` and `0`. It finds a line of `w-11` that says `exit 0`, and can miss those of `w-10`. The likelier query is `host:"w-1"*"0"`.

**Cause.** A quoted value ends after its last wildcard, and terms need no space between them. The manual has said so, and stored queries may rely on it.

**What is fixed.** An answer has a hint with the quoted spelling. A new delete or rule, which cannot be undone, gets 400 with the place and that spelling. Stored queries load, and mean what they did.

**What remains.** A new search should get 400 too. So should a new alert or saved search.

| option | why not |
| --- | --- |
| Refuse it in `Parse` | Rules and alerts are stored as text, and read by `Parse`. Settings that have it would stop working |
| Make it one of `Query.Hints` | Alerts and probes refuse a query that has any of those, so working ones would be refused |
| Refuse it in every request | A saved search is opened by sending its text, so it looks like a new query |
| Read it as one term | Stored rules and long deletes would change their meaning, and members of two releases would disagree |

A whole fix would first respell stored queries with a space, which every release reads alike. That was not built.

**Test.** `TestANewSearchWithStuckTextIsRefused` in `internal/read/search` is expected to fail. `TestStuckTextGetsAHintAndDeletesNothing` beside it passes,
as do `TestADeleteRefusesStuckText` and `TestStoredQueriesKeepTheirStuckText` in `internal/model/query/syntax`.
