# A masked label gets its value back from an equal field

State: fixed

**Found by** an independent test of [the fix for a masked service](bug-mask-erases-pushed-service.md), which caused it.

**How it showed.** LogQL showed `password_extracted=postgres` beside `app=postgres`, though a mask covered the password.

**Cause.** A value that any field showed was taken for no secret.

**Fix.** Only the service is spared, and only if the field that gave it is.

**Cost.** None.

**Test.** `TestAMaskReachesAHiddenLabel` in `internal/read/loki`.
