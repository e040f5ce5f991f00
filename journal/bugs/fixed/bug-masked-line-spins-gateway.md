# One line could keep a mask busy for good

State: fixed

**Found by** an independent test of rules.

**How it showed.** With `BEGIN.*?END|password=\S+`, a line of 1 MB got no reply, and each retry took another core.

**Cause.** Package regexp begins a new search after each match, and each read to the end of the line.

**Fix.** `RawSpans` finds all matches in one pass. Giving up at a deadline would have had to leak the text or destroy it.

**Test.** `TestRawSpansAreThoseOfPackageRegexp`, `TestRawSpansReadTheTextOnce`.
