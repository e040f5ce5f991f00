# Text that is stuck to quotes and a wildcard is searched for as another term

State: fixed

**Found by** an independent tester of searches.

**How it showed.** `host:"w-1"*0` is read as `host:"w-1"*` and `0`. It finds a line of `w-11` that says `exit 0`, and can miss those of `w-10`. The likelier query is `host:"w-1"*"0"`.

**Cause.** A quoted value ends after its last wildcard, and terms need no space between them. The manual has said so, and stored queries may rely on it.

**Fix.** [Every new query is refused](../../queries/ambiguous-queries.md), with the quoted spelling. A first fix gave searches only a hint, since a saved search looks like a new one.

**Cost.** A script or a probe that sends this form gets 400.

**Test.** `TestAnAmbiguousQueryIsRefusedWithOneThatFindsItsLine` in `internal/read/search`, and `ambiguous_test.go` in `internal/model/query/syntax`.
