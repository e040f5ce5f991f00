# A delete that names two queries removes the lines of the second

State: fixed

**Found by** an independent tester of the gateway, as a lead. A developer then showed it on real processes.

**How it showed.** `{"query":"secret","from":"1h","query":"a","confirm":true}` deleted every line with `a`. A body with `"confirm":false` and then `"Confirm":true` deleted too,
and one with two retentions set the second. `?to=30m` in a delete's URL was ignored, so later lines went as well.

**Cause.** Go's decoder keeps the last of two members, and matches their names in any case. Nothing looked at the URL.

**Fix.** `base/strictjson` refuses a repeated name, however it is spelt. That covers every public admin request. A delete also refuses parameters in its URL. Both get HTTP 400.
The other requests have no default that removes more than was asked, and only the program itself writes those of backups.

**Cost.** None.

**Test.** `TestADeleteThatSaysTwoThingsDeletesNothing` in `internal/cluster/deletes`, and `TestNoPartOfARequestIsIgnored` in `internal/base/strictjson`.
