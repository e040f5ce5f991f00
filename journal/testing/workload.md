# Measure four shapes, new queries and the whole page

**Decision.** A figure counts only on plain, container, untidy and real lines, with queries that were never asked before,
and with the requests that the page sends. Each store's answers are checked by that store's own rules of matching.

## The problem

The old benchmark had one tidy shape, half an hour of history, and mostly repeated queries. It timed two of the page's five
requests to the shards. An engine that lived in its cache of decoded blocks passed it, and was mostly incomplete on longer lines.

## Choices

- **Untidy statements are seeds, not a table.** A statement's words, slots and field names follow from its service, number and
  deployment, so a batch stays a pure function of its sender and slot, and the oracle can make it again. A line takes 1.0 µs
  to make, against 0.23 plain, 0.64 container and 0.70 real (894a325).
- **Real IDs change once a round,** the time in which the traffic equals the corpus, and lines that shared an ID still do.
  Fresh IDs on every line were only reasoned about: they would break traces, and turn constants into noise. The price is that an
  ID which was constant in the source changes every round too.
- **Each store has its rules.** Pasted text makes the stores disagree: on `_`, letter case, separators and colour codes. Keeping to
  queries on which all agree was only reasoned about: it would leave out what makes real text hard. Making the peers match as we do would
  have cost them their indexes.
- **The first release is known by a probe,** its acceptance of `$"\q"`. Judging again by the old rules after a failure would let a regression pass.

## What went wrong

- Expressions first ended in `\b`. VictoriaLogs then gave 50 wrong answers of 1,210 on real lines, lacking matches. With `\D` it gave none of 492.
- The oracle raised false alarms once the gateway took fields from JSON inside messages. Those fields are now left out of a line's fingerprint.
- Starting 100 tails one after another took minutes, since each waits for a first checkpoint.

The shapes were written from a description, and tuned to no engine.

## The first release on this workload

`go run ./tools/bench --quick --seed 1 --shardlight BINARY --real-logs DIR`, with the tool at 8411b83 and the binary of b2e3646. A shard held 4.8M lines.
It is one run, on 32 cores with a load average of 50 to 160, so the shares complete say little. No checked answer was wrong.

| | plain | container | real | untidy |
| --- | --- | --- | --- | --- |
| lines and histogram, % complete | 76 | 4 | 13 | 4 |
| whole page, % complete | 12 | 0 | 0 | 0 |
| tails, % of lines delivered | 4 | 0 | 1 | 0 |
| CPU-ms for a pasted query, mean of 20 | 40 | 4,800 | 560 | 5,100 |
| CPU-ms, geometric mean of the kinds, 30 minutes | 13 | 1,400 | 115 | 1,800 |
| ingest CPU-µs a line, three copies | 11 | 58 | 14 | 48 |
| disk bytes a line, a copy | 19 | 71 | 24 | 109 |
| minutes for the run | 4 | 14 | 5 | 16 |
