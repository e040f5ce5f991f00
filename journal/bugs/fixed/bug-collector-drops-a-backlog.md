# With the documented configuration, the Collector drops a backlog of long lines

State: fixed

**Found by** an independent tester of the clients and connectors.

**How it showed.** A gateway was stopped for 20 s while a file got 20,000 lines of 20 KB. In two runs, 3,001 and 7,801 were stored. The Collector logged a 413 for each batch that it dropped.

**Cause.** The documented `batch: {}` gathers 8,192 lines, whatever their size. A backlog fills such batches at once, and with lines of over 8 KB they pass the limit of 64 MiB on a request. The Collector takes 413 as final.

**Fix.** The configuration, in the manual and in CI, bounds a batch at 8 MB. The gateway's limit bounds its memory, and no limit would take 8,192 lines of 1 MiB.

**Cost.** Those who copied the earlier configuration must change it.

**Test.** `TestACollectorDeliversABacklogOfLongLines` in `internal/write/intake/senders`.
