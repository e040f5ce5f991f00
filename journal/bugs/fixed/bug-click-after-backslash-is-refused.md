# A click made a query that was refused

State: fixed

**Found by** an independent test of [ambiguous queries](../../queries/ambiguous-queries.md).

**How it showed.** After `user:CORP\`, a click on a value got 400. And `*"id":42,"name":"ann"*` still ran, and missed its record.

**Cause.** The added space read as an escaped one. The test for JSON passed over stars only before a brace.

**Fix.** A filter is added in a spelling that makes no ambiguous form. Stars are passed over before quotes too.

**Test.** `TestAClickMakesNoAmbiguousQuery` and `TestStarredMembersAreRefused` in `model/query/syntax`.
