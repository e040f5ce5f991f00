# Lines with no key repeat when their dataset is removed and added again

State: fixed

**Found by** a test of receipts on real processes. Release 0.3.3 did not have it.

**How it shows.** A rule routes some lines of a request with precise times and no key. That dataset is removed, and a resend stores the lines anew, in `default`. The dataset is added again, and the request is sent once more. The lines are now in both.

**Cause.** The second try made a decision and did not record it. The receipt still named the dataset, and each later try asked afresh whether that existed.

**Fix.** The receipt lists each dataset that a try found removed. Every try saves its receipt before its lines, so the list is there before any line is stored anew.

**Test.** `TestLinesThatWereStoredAnewStayOutOfADatasetThatIsAddedAgain` in `write/intake`.
