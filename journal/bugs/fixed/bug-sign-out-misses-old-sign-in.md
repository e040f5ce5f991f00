# `admin sign-out` by user name or subject misses a sign-in from 0.3.0

State: fixed

**Found by** an independent test of upgrades.

**How it showed.** An engineer signed in under 0.3.0. After the upgrade, signing their user name out exited 0, and they went on reading for up to 12 hours.

**Cause.** Such a sign-in has only the e-mail address. That it listed no other name was taken to mean that its engineer had none.

**Fix.** A new sign-in always has the list, even if it is empty. One with no list may be anybody's, so it ends with any engineer's sign-out. The sign-out of one ID leaves it alone.

**What was weighed.** Ending them all at the upgrade would sign everybody out, again and again while it rolls, where nobody needs shutting out.

**Cost.** Others may have to sign in again in the 12 hours after an upgrade. That includes those from 0.3.1 whose provider gives only one name.

**Test.** `TestASignInThatDoesNotListItsNamesEndsWithAnybodys` in `internal/auth/signin`.
