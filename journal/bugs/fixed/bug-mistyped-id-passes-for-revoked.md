# `token revoke` exits 0 for a mistyped ID

State: fixed

**Found by** a review of what was left of [an earlier fix](bug-revoke-confirms-nothing.md).

**How it showed.** Away from the credentials directory, the command took any twelve characters, and exited 0. The token that was meant went on working.

**Cause.** The cluster has no list of tokens, and an ID was wholly random, so nothing could tell a slip from an ID.

**Fix.** The command exits 0 only if it knows that the ID is a token's. A new ID, read in base 36, is a multiple of the prime 1,021, so any one wrong character or swapped pair shows.
An ID that fails is still revoked, since earlier tokens' IDs fail too. The command then exits 1, and names the one that checks against the directory.

**What was weighed.** Longer IDs would let the API refuse a slip as well, and would spare earlier tokens the exit code. But control of an earlier release refuses their form, so a token that was made during an upgrade could not be revoked.

**Cost.** An ID has 50 random bits, and not 60. It is no secret. Revoking an earlier token by its ID alone exits 1. The API's reply still says only that any such token is refused.

**Test.** `TestRevokingAMistypedIDFailsAwayFromTheCredentials` in `cmd/shardlight`, and `TestEverySlipInAnIDFailsItsCheck` in `internal/auth/creds`.
