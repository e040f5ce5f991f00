# Two hosts with copies of one `ship` state store equal lines once

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Each reported 50 lines saved, and 50 were stored.

**Cause.** A request's key was the state's name and a number.

**Fix.** Each request file has a random nonce, which is part of its key. A request that was copied with the state is still stored once.

**Cost.** A new version of the request file. The old one is still sent under its old key.

**Test.** `TestCopiesOfOneStateShareNoNewKeys` in `internal/write/ship`.
