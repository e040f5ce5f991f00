# Engineers were signed in without their groups, and without a word

State: fixed

**Found by** an independent test of signing in.

**How it showed.** Groups that were nested, distributed, or `null` in the ID token and listed in the user information, gave a sign-in with no roles.

**Cause.** One top-level key was read, and `null` counted as present.

**Fix.** The claim may be a path, and `null` is absent. A distributed claim is refused with the reason: following Entra's needs another API and other permissions.

**Test.** `TestClaims`.
