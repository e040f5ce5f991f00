# The page shows one reader's queries to the next

State: fixed

**Found by** an independent test of the page in Chromium, beside the API.

**How it showed.** After a tab was closed or a token revoked, the next reader was offered the first one's queries. After Sign out, Back showed them.

**Cause.** Recent queries, open fields and the entries of the browser's history had no owner.

**Fix.** Each has one. They are stored only as long as the token is, and are dropped whenever somebody must sign in. An entry of another reader is emptied when the page comes to it.
An engineer whose sign-in has ended gets the view back by signing in again.

**What failed.** At first a page that had not yet learned its reader moved the device's recent queries into its tab.

**Cost.** With a token that is not remembered, recent queries end with the tab. Those from before the upgrade are dropped.

**Test.** `TestNothingOfOneReaderReachesTheNext` and `TestAnEngineerWithTwoRoles` in `web`.
