# `token revoke` says "Revoked", and the token still works

State: fixed

**Found by** an independent tester of access control.

**How it showed.** `token revoke paymentsteam` printed "Revoked" and exited 0. So did the API, for any name, and for an ID in capitals.

**Cause.** Tokens are signed away from the cluster, which has no list of them. It put any text on its list of revoked IDs. A name of twelve letters has the form of an ID.

**Fix.** The API refuses what has no ID's form, and ignores letter case. What has that form revokes a token with that ID or that name. The command checks against the
issued tokens whenever it has their directory, and only then says "Revoked". Otherwise the reply says what is true: any such token is now refused.

**What failed.** The first attempt printed a warning if the text had no digit. The command still exited 0 with the token working, and the API was unchanged. Refusing
twelve-letter names when tokens are created would not help those that exist, and would refuse `alertmanager`.

**Cost.** A name that is revoked without the directory cannot be used again. [A mistyped ID](bug-mistyped-id-passes-for-revoked.md) was a bug of its own.

**Test.** `checkRevokingByName` in `internal/server/gateway/credentials_test.go`.
