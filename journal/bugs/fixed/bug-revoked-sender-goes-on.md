# A revoked sender goes on storing lines

State: fixed

**Found by** an independent tester of access control.

**How it showed.** A syslog or RELP sender whose every write ended 4 KiB or more into a message was still storing lines 110 s after its
revocation. About half of the HTTP uploads that were under way got 200, and every gRPC call did.

**Cause.** Three mechanisms, each with a hole. A session checked its certificate once a round, and a round lasts as long as a long message is
half read. An HTTP request's context was cancelled, but nothing on the way to the write looked at it, save one `select` that chose at random. A gRPC call was never registered.

**Fix.** One mechanism, `Guard.Watch`, gives every request, call and connection a context that ends with its grant. It checks again after
registering, since a revocation could slip between the check and the registration. The body's reader and each write look at that context, and a session closes its
connection on it. A sender's certificate now has its expiry in its grant, so a connection no longer outlives that either.

**Cost.** An upload that is ended gets 503, and its retry 401. A 401 at once would make senders drop lines that a renewed token could have saved.

**Test.** `TestRevokingEndsASessionThatIsAlwaysInsideAMessage`, `TestAnUploadThatIsRevokedOnItsWayIsNotSaved` and `TestAGRPCCallThatIsRevokedOnItsWayIsNotSaved` in `internal/write/intake`.
