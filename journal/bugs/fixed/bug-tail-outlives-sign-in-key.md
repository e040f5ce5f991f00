# A tail outlived the key of its sign-in

State: fixed

**Found by** an independent test of signing in.

**How it showed.** After a new `signin.key`, or `credentials revoke`, new requests got 401, and an open tail went on showing lines.

**Cause.** The guard looked at running requests only when the settings changed.

**Fix.** A sign-in remembers which key opened it. Each second, a member ends the requests whose key is no longer on its disk.

**Test.** `TestAnyChangeOfTheKeyEndsSignInsAndTheirRequests`.
