# `ship` splits a Rails request, and dates most of it today

State: fixed

**Found by** an independent test, which compared common logs with the previous release. The bug was never in a numbered release.

**How it showed.** `Started GET "/cart" for 127.0.0.1 at DATE` kept its time, but `Processing by…` and `Completed 500…` became lines of their own, at the time of shipping. So did the lines after apt's `Start-Date:` and `Log started:`.

**Cause.** [A time inside a sentence](../../ingest/ship-guesses-less.md) dates no other line, and these loggers write theirs in one.

**Options.** Trusting a sentence that recurs is the counting that was deleted, and two banners defeat it. Trusting any label that ends in a colon would take in `Expires:`.

**Fix.** The three layouts are recognised by their fixed words.

**Test.** `TestALoggersOwnSentenceDatesItsWholeEvent` in `internal/write/ship/parse`.
