# A new `signin.key` that could not be read was ignored in silence

State: fixed

**Found by** an independent test of signing in.

**How it showed.** A key as `xxd -p` wraps it left everybody signed in. Nothing was logged, and the next member to restart exited.

**Cause.** `reloading` took every error for a copy in progress, and kept the old value for good.

**Fix.** Keys may be spaced and wrapped. A failure that lasts 2 s is logged, for every file that is followed. For `signin.key` it also ends the old key, since whoever changed the file meant that.
A file is compared by its inode's time of change too: an independent test of this fix put in a key with the old one's date.
Only a gateway that signs engineers in refuses to start for it.

**Test.** `TestAnyChangeOfTheKeyEndsSignInsAndTheirRequests`.
