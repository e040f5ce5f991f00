# A quota went by a dataset's share of a request's lines

State: fixed

**Found by** an independent test of rules.

**How it showed.** Routed lines of 100 kB took 48 MB where the quota allowed 0.5.

**Cause.** A request's bytes were divided by the number of lines.

**Fix.** They are divided by the lines' sizes.

**Test.** `TestAQuotaCountsTheBytesOfRoutedLines`.
