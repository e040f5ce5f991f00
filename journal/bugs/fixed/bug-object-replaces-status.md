# An object after an access log's request replaces its status

State: fixed

**Found by** an independent tester, as a lead.

**How it showed.** `… "POST /pay HTTP/1.1" 500 12 "-" "curl" {"status":"paid"}` was stored with `status=paid`, so a complete search for `status:500` lacked it.

**Cause.** The object was the line's record, and the request gave only the names that it lacked.

**Fix.** The field has both values, as it does when pairs follow the request.

**Limits.** [Other names](bug-object-replaces-method.md) needed a fix of their own. A keyed line of over half the longest size is read as before, since the sizes of its parts go into its batch's ID.

**Test.** `TestAnObjectAfterARequestDoesNotReplaceItsStatus` in `internal/write/intake/normal`.
