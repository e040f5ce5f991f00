# A link's query was lost at a sign-in that ended under another name

State: fixed

**Found by** an independent test of signing in.

**How it showed.** With `--oidc-redirect-url`, a link under another of the cluster's names came back as the bare page.

**Cause.** The view was kept in the first origin's storage.

**Fix.** The page first goes to the origin where the sign-in will end, with the view in the fragment, and keeps it there. Only a query string or a fragment is accepted, never an address.

**Not taken.** Carrying the view in the attempt's cookie would lose queries of over about 2 KB.

**Test.** `TestALinkSurvivesASignInThatEndsUnderAnotherName`.
