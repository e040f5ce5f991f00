# `admin sign-out` missed a leaver, and exited 0

State: fixed

**Found by** an independent test of signing in.

**How it showed.** A provider gave the groups in the ID token, and the e-mail address only in its user information. The engineer was named by their opaque subject, so signing the address out ended nothing.

**Cause.** `identify` asked for the user information only if the groups were missing, and a sign-in had one name.

**Fix.** It always asks, and a sign-in keeps every name that either statement gives: subject, address and user name. A sign-out of any ends it.
Reading the code showed a second way to be missed: a sign-in was dated by its gateway's clock and a sign-out by control's, so a gateway that was ahead gave out sign-ins that a later sign-out spared.
A sign-in is now dated just after the last sign-out that its gateway knew of, and sign-outs' dates only rise.
An ID token whose `azp` names another client is refused too.

**Cost.** One more request to the provider. If that fails, so does the sign-in, unless the ID token has the groups, and either has the address or the provider refuses the request outright. The first fix lacked that last case, and an independent test showed that it locked out the users of such providers.

**What is left.** A mistyped name still ends nothing. Signing in needs no control, so no list of sign-ins exists to check it against. The reply says so.

**Test.** `TestClaims`, `TestASignOutEndsEverySignInThatDidNotKnowOfIt`.
