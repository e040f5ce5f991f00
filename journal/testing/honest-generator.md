# Generate accents, many programs, and pastes from anywhere

**Decision.** Ordinary messages carry names, places and units beyond ASCII. A new shape, `mixed`, is fitted to the statistics of real logs. Pasted queries start at any word of a
message or a long field. A set of public logs is held out, to confirm gains and for nothing else. No change to the engine came with this.

## The problem

With one node of three dead, release 0.3.3 served 700 jobs a second on the generator's container lines. It served 340 to 540 once a fifth of the messages had an accent, and 280 to 350 on lines like real logs.
The engine had been tuned on [the generator](workload.md), and the generator had no accent, no array, few dense columns, and no paste that began inside a URL or a time. Each of those takes a slow path that no benchmark reached.

## How close `mixed` is

`BenchmarkTraits` in `internal/demo/gen` gives these, from the messages of 100,000 lines. The real columns replay `DIR/fitted` of `tools/load/real-logs`: 137,000 lines, of which 95,000 are from the
services of Nezha's ticket shop, and 32,000 from Loghub's 16 systems. A frequent word comes at least once in 100 lines. Each batch of about 300 lines is compressed alone.

| | container | **mixed** | all real | Loghub | all but Nezha | Nezha |
| --- | --- | --- | --- | --- | --- | --- |
| bytes a message: mean | 68 | **300** | 511 | 136 | 227 | 553 |
| median | 63 | **160** | 194 | 120 | 150 | 202 |
| p99 | 97 | **5,984** | 16,454 | 350 | 5,567 | 16,454 |
| bytes a line, as JSON | 1,188 | **664** | 659 | 272 | 374 | 706 |
| zstd's ratio | 3.7 | **8.5** | 24 | 9.1 | 10.4 | 26 |
| words a message | 12 | **46** | 60 | 23 | 39 | 63 |
| distinct words, thousands | 33 | **83** | 47 | 50 | 68 | 34 |
| words with a digit, % | 31 | **48** | 32 | 52 | 53 | 31 |
| frequent words, % | 77 | **69** | 83 | 76 | 80 | 87 |
| messages beyond ASCII, % | 19 | **10** | 3.7 | 0 | 0 | 5.1 |
| columns | 29 | **281** | 102 | 91 | 181 | 10 |

Messages of over 1,000 bytes are 3.0% of `mixed` and half of its text. In the real set they are 3.6% and 56%. Besides, 0.7% of `mixed` lines have an array of about 5 KB in a field, and that share is a guess.

So the sizes lie within the range of the real sources. **On variety, `mixed` is harder than every one of them.** Part of that gap is the replay's fault: it repeats a small sample and renews only IDs and times.

## The baseline

`BenchmarkShard` at 7ca0bd1d with this generator, on 3.6M lines, for three seeds of 3,000 queries. Cells are CPU-ms for a job, on an AMD EPYC whose load average was 130 to 470 on 32 cores. A quiet machine will give less.

| | mean | median | p99 | p99.9 | pasted text's share |
| --- | --- | --- | --- | --- | --- |
| `container` | 1.67, 1.84, 1.52 | 0.6 to 0.8 | 14 to 19 | 51, 67, 52 | 58 to 62% |
| `mixed` | 8.65, 9.14, 9.76 | 1.3 | 160 to 196 | 646, 719, 600 | 51 to 63% |
| `real`, fitted | 1.85, 1.55, 1.74 | 0.5 to 0.7 | 24 to 29 | 47, 45, 54 | 44 to 52% |
| `real`, held out | 1.67, 1.83, 1.61 | 0.7 to 0.8 | 16 to 17 | 35, 40, 34 | 58 to 61% |

| the costliest jobs | CPU-ms | what they are |
| --- | --- | --- |
| `container`: `"the contact"`, `level:info "of the"` | 150 to 290 | two common words in messages that have accents |
| `mixed`: the UUID of a busy customer | 500 to 1,000 | a key that many lines and arrays mention |
| `mixed`: `"4,"`, `customer_id`, `"confirmed\"],\"stock\":2"` | 800 to 990 | text from JSON |
| `mixed`: `"2027-01-06" "11:40:44.359"`, `"01-06"` | 500 to 650 | parts of a time, whose date most lines have |

`mixed` costs five times what the replayed logs do, and three times the 3.1 ms of the lines that first showed the problem. Its median job costs only twice as much, so the difference is in the tail.
Goals for it should therefore be ratios to this baseline. A gain counts when the held-out logs show it too, or at least show no loss.

## Choices

- **A program's layout is the same for every seed, and its wording follows the seed.** Sizes and fields stay comparable between runs, and no text can be tuned for. Drawing the layout too was only reasoned about: one array in a busy statement moves the mean by more than most gains.
- **Fields that a gateway would find in the text are sent as well.** The oracle then knows every field of a `mixed` line, and a benchmark with no gateway stores the same columns as a cluster. Ignoring the found fields, as for `real`, would leave `status:>=500` uncheckable.
- **The oracle reads an array only where that matters:** for strings with escapes, and for filters that name a member. Any other element is also in the array's own text.
- **Arrays are sent as strings.** They are stored as a JSON array would be, and the tool's readers for other stores take only strings. The gateway's cost of reading a bare array is thus not measured.
- **No real logs are committed.** Loghub's licence allows only research, and the two sets are 280 MB.
- **In the outage mix, a dashboard's range ends at the next multiple of 10 s.** The tool asks with absolute times, so without that no two jobs would be equal, and sharing an answer could neither gain nor be caught.
- **The sender that asks for its own line checks the page itself.** The oracle rounds an acknowledgement up by 100 µs and the clocks' doubt, so it would count that line as still in flight. A planted cache of answers fails the test.

## What went wrong

| draft of `mixed` | mean bytes | zstd's ratio | distinct words, thousands |
| --- | --- | --- | --- |
| the first | 201 | 5.4 | 123 |
| more arrays, longer routines, and values that stay the same within a request | 269 | 6.0 | 124 |
| five routines to a trace | 271 | 6.4 | 108 |
| arrays list a table's latest records, and are rarer in fields | 263 | 6.5 | 93 |
| routines weighted by 1/rank², in place of 1/rank | 300 | 8.5 | 83 |

- I blamed IDs, and then arrays, for the poor compression. Most of it was the number of statements: a real program writes a few of them nearly all the time.
- The last two drafts came after a first look at the engine's cost. The third draft took 9.6 to 13.3 ms, far above real logs, which sent me back to the text's statistics. They were fitted to those statistics alone, and the cost fell by a fifth.
- `'Anna O'Brien'` in an untidy line's pairs was read differently by the oracle and the gateway. That raised a false alarm in three of six short runs. Names now have double quotes there.
- A paste that began inside a colour code did not find its own line. The screen does not show such codes, so they are removed first.

On three nodes with `container`, `untidy`, `mixed` and held-out lines, 76,000 answers were checked, and none was wrong.
Release 0.3.3 refuses a few pastes from JSON with a 400, so a baseline on `mixed` may print those as misses. The current build accepted all of 600,000 pastes.
