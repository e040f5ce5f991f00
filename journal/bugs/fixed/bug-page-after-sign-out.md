# After signing out, Back shows the lines again

State: fixed

**Found by** an independent tester of the page.

**How it showed.** Back restored the page from the browser's cache with its lines, other tabs went on searching, and after a
revocation Esc uncovered the lines behind the sign-in dialog.

**Cause.** Signing out only dropped one tab's token, and a refusal only put a dialog over the page.

**Fix.** Signing out changes a mark that every tab's token depends on. A page that loses its token, or comes back from the cache
without it, is emptied and loaded again. A hidden tab asks nothing, so it checks its token as soon as it is shown.

**Cost.** None.

**Test.** `TestSignIn` and `TestSignOutLeavesNoLinesAnywhere` in `web/trouble_test.go`, and
`TestAHiddenPageChecksItsTokenWhenItIsShown` in `web/truth_test.go`.
