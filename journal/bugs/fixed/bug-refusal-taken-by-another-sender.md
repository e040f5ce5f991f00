# Another sender's equal request is taken for a retry, and a tail misses it

State: fixed

**Found by** a reader of the code, and shown by an independent tester of the connectors.

**How it showed.** One sender's unkeyed request got 503, and was stored all the same. Another token sent the same bytes, and got 200 with no new copy.
A tail that began between the two showed neither its lines nor a gap. Searches never had fewer copies than acknowledgements.

**Cause.** [The memory of refusals](../../ingest/refusals.md) went by the request's bytes and parameters alone.

**Fix.** It goes by the token too. It does not go by the address, which a proxy or a pool of addresses changes between a request and its retry.
Equal bytes with equal full times under one token are the definition of a retry.

**Cost.** None.

**Test.** `TestAnotherTokensRequestIsNoRetry` in `internal/write/intake`.
