# The text of a line that was pushed

**Decision.** A line that comes by Loki's protocol keeps its *skeleton* in a hidden field: its keys and punctuation, with a slot for each value. LogQL rebuilds the text from that.

## The problem

Ingest stores `{"msg":"paid","user":"ann"}` as the message `paid` and a field. That suits our own API, but LogQL means the pushed text: [`|= "ann"` found nothing](../bugs/fixed/bug-logql-sees-only-the-message.md).

## Options

| option | outcome |
| --- | --- |
| Make the text the message | Rejected by reasoning. Our page, patterns and stored deletes would all change their meaning |
| Store nothing, and match the fields' values | It matches labels too, misses `\|= "\"user\":\"ann\""`, and still shows only `paid`. It serves the lines whose text is not known |
| Keep the whole text beside the line | Measured below. Filters are quickest, but the disk grows 2.4 to 14 times. It serves the lines that no skeleton gives exactly |
| **Keep the skeleton** | Chosen. It takes 7 to 19 bytes a line |
| A new part of the payload and of the segment, in place of hidden fields | Rejected by reasoning. Fields already reach replicas, backups, the archive and erasure, with no new format |

Each shape's 102,452 lines were pushed as JSON texts with nine decimals of time, and made into one segment, on two cores of a crowded machine. Each cell has: nothing kept, the skeleton, the whole text.

| shape | bytes a line on disk | µs a line on a node (one run) | µs a line to decode and encode (three alternating runs) |
| --- | --- | --- | --- |
| plain | 29, 36, 119 | 0.9, 1.6, 3.9 | 1.1 to 1.3, 1.9 to 2.7 |
| container | 55, 62, 758 | 1.5, 2.9, 23.6 | 3.3 to 3.8, 5.7 to 6.8 |
| untidy | 212, 231, 511 | 7.7, 7.8, 14.2 | 2.3 to 2.7, 4.3 to 4.9 |
| real | 26, 33, 71 | 1.2, 1.3, 3.1 | 1.3 to 1.5, 2.1 to 2.6 |

The gateway's cost is a second pass over the JSON. Tracing within the first pass would put a branch in every protocol's decoder. They now pay one untaken branch a line. In three noisy runs of `BenchmarkRequest`, JSON lines took 355 to 563 ns before and 391 to 423 after, and OTLP 417 to 452 and 443 to 498.
A line that is its own message needs no pass, and gets an empty skeleton.

The member that became the line's time is a hidden field of its own, so that skeletons repeat. With its `Z` the fraction was a word of the index, and the plain shape took 48 bytes in place of 36.

## Filters

The index settles a line whose message has the text. Otherwise a filter is cut at JSON's punctuation into pieces, each of which must be in some value or in the skeleton. Only those lines are rebuilt.
That alone was slow for a common value. So a line that matches gives its reason, as a field and a part of the skeleton, and the index settles the lines that share it.

A count in ms, the best of five:

| filter | shape | message only, as before | rebuilding each candidate | with reasons | whole text |
| --- | --- | --- | --- | --- | --- |
| `88-4123` | container | 1.1 | 2.4 | 3.5 | 3.1 |
| `timeout` | container | 0.03 | 0.12 | 0.18 | 0.46 |
| `payments` | container | wrong | 51 | 0.74 | 0.54 |
| `"level":"error"` | container | wrong | 32 | 0.87 | 0.69 |
| `timeout` | untidy | 2.0 | 13 | 16 | 2.3 |
| `"level":"error"` | untidy | wrong | 102 | 41 | 1.7 |

The column without reasons is from an earlier run. Candidates that do not match are still read, as are those of an expression that is more than fixed text.

A rare ID takes about twice as long as it did. Leaving messages to the reasons too, to scan them once, did not help: on container lines, in three alternating runs,
the ID took 2.2 to 3.0 ms against 2.7 to 3.0, and `timeout` 0.3 to 0.5 against 0.1 to 0.2.

**A wrong guess.** The pieces were at first our own substrings, made from the expression's index terms. `café` gives the term `cafe`, which as a substring does not match `café`. The naive evaluator found the missing lines.

## What else it touches

| | |
| --- | --- |
| Retries | The hidden fields are added after a line is measured, so no batch's bounds or ID change |
| Batches | Nulls count in no size, so 4,000 lines with 41 MiB of them once made a batch that no frame could hold, and the push was never saved. Hidden fields now take at most 4 times their line's size, and 8 MiB more in a chunk. Further lines go without |
| Masks | A value is stored once, so its mask shows in the text. A whole text is [rewritten from the masked values](../bugs/fixed/bug-mask-merges-a-repeated-key.md). A mask that matches a key removes the hidden fields |
| Deletes | A line is erased with its hidden fields. The key of a `null` is in no field, so a delete looks at those keys as it does at names, with their escapes decoded. So does a mask. Not at all of the skeleton: `*{*` would then take lines that no search shows |
| Upgrades | An earlier node would show the fields, so they are written from cluster version 2 |

**Tests.** `pushed_test.go` in `internal/read/loki`, `internal/model/rules` and `internal/write/intake/loki`, and `in_text_test.go` in `internal/storage/segment`.
