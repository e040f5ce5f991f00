# A doubtful reading needs support from outside its line

**The problem.** `2027-01-05 10:00:00 +12 pallets` has an offset or a quantity, and `Unhandled rejection:` after a time is a host and a program or a message. No rule for one line can be right.
Each fix had added a guess, such as a list of units or a rule on capitals, and moved the error to another line.

**How we knew.** A property test puts random words that look like a head into one line of nine, in 20 layouts, and asks that no line's time, level or host change. It failed on its third case. It now passes 60,000.

**Decision.** Each line votes in the tally of its layout: the lines of one request or file, from one source, whose heads have one shape (`intake/text/layouts.go`). The evidence ranks so:

1. Most lines of the layout have the trait.
2. For a zone, AM or PM, or year: only one reading is within 15 minutes of the sending, or else of the line before.
3. Most lines lack the trait.
4. How the line reads alone. That is counted as a guess.

`CST`, `IST` and `AST` take the meaning that is within 15 minutes of the sending, and pass it on to the older lines beside them.

## Options

| option | outcome |
| --- | --- |
| read every request twice, first to count | Only reasoned about: twice the cost for every plain line |
| read twice once a line is doubtful | Only reasoned about: every line of PostgreSQL's, or of a syslog file, is doubtful |
| let only earlier lines vote | Only reasoned about: the first line of each request would be a guess |
| **read by the votes so far, and again only if later ones overrule a line** | Chosen. A chunk with a doubt waits for the end of the request, and a second reading skips the records that were saved. `ship` reads up to 200 lines ahead instead, while a layout has under 20 |

## Wrong guesses

- **The sending as the best evidence.** A backlog at `+03` that is three hours old looks live without its offset. So a majority for the trait comes first.
- **The sending against a majority.** The property test found `21:00:00 -03`, a message in a backlog of three hours. Against a majority, a zone now needs the line before to agree, or more of a head to follow it.
- **One vote for every suffix.** In a 12-hour layout all lines have one, so `AM +1000` passed. AM and PM have their own tally.
- **The time's exact shape as the layout.** `Jan  1` and `Dec 31` became two layouts.

## Where the majority would do harm

These were found by reasoning, and kept the design from replacing every old rule.

- Most lines of a log may mention an order's date in an object. So such a time must still agree with the head's clock before it gets a vote.
- Most lines in an outage may start `payment failed:`. So a plain word that alone would be no host abstains, and needs lines with a process ID or a usual program beside it.
- Temperatures all have a sign. So offsets of two digits count as a majority only while they are within an hour of each other.
- A layout with no level still takes `ERROR` from a message. Users expect that.

## What votes could not replace

The first version dropped the rules for a line alone. A comparison with the release before then sent 49 layouts, at three ages, by six routes, in requests of 1, 3, 100 and all lines. Loghub's 16 samples showed none of these faults.

| fault | rule now |
| --- | --- |
| a steady `-12 C` had a majority, and a syslog header has no vote | a usual unit marks a quantity |
| a lone line of `journalctl -o short-iso` lost its host | with no majority, the host's capitals decide |
| `-- MARK --` lines outvoted the host of a syslog file | lines do not outvote a host that they repeat |
| one program's JSON in a syslog file was outvoted, and lost its zone | a record's time that agrees with the head's clock, and is not round, needs no vote |
| a lone old line lost its `+03`, or any offset if it was just that old | a leading zero, or more of a head, marks an offset |
| a lone `[INFO] TIME` yielded to a collector's time | a time in a logger's usual place serves |
| a lone `[Warn 77] DEBUG` was a debug line | a number there is a thread |

## Minorities

A source may mix two layouts whose heads look alike, and the rarer one was outvoted. Three cases need no vote:

- No quantity is written `+0100`, and no message has begun if a level or a column follows a zone.
- A live time directly behind a level is right enough, whoever wrote it.
- Only lines whose first word is in brackets or a column vote on a level. `TIME app INFO` says nothing about `TIME [warn] ERROR`.

Taking every `-05:30` for an offset failed the property test, where it is a duration. So these stay with the majority, and are counted as guesses:
an old `INFO TIME text` among `INFO text`, `[warn] ERROR` among `[main] INFO`, a bare `+01:00` or `+1000` among lines with no zone, and a steady `+12 pallets`.
The same bytes come from a message that starts with a date, a thread named `warn`, a duration or a quantity, and a server at +12.

## Retries

Votes depend only on the request's bytes. The sending is `sent_at`, or else the arrival of an unkeyed request, so such a retry that comes over 15 minutes later may be read otherwise.
It then has other times, and so other batch IDs: it may be stored twice, and never passes for the first try.

Documents with `_id`s were first read by their arrival too. On a fake clock, one in `CST` was stored twice after 20 minutes. Now only `sent_at` makes them live, as with an `Idempotency-Key`.
`ship` was safe, since it stores each request with its times before it sends it.

The arrival still gives such a document its year, places it in autumn's repeated hour, chooses among its times if it has no `@timestamp`, and shows a time in its text to be over a day ahead.
Without that, first tries would get wrong times to spare a rare retry. So a retry that the last three date otherwise is stored twice. A year changes only after six months.
`TestAKeyedRetryIsStoredOnceHoweverLate` and `TestARetryThatItsArrivalDatesOtherwiseIsStoredAgain` in `internal/write/intake` show both sides.

## Cost

Nanoseconds a line, from `BenchmarkRequest` and `BenchmarkText` in `internal/write/intake`, and `BenchmarkAppend` in `internal/write/ship/parse`. Each is the least of 150 alternating runs on one core
of a machine whose load average was 30 to 70. Repeats of the whole comparison differed by up to 8%.

| reader | line | before | after |
| --- | --- | --- | --- |
| gateway | the fleet's JSON | 302 | 326 |
| gateway | Java's layout | 420 | 326 |
| gateway | a level in brackets | 386 | 363 |
| gateway | PostgreSQL's, at `+03` | 426 | 396 |
| gateway | a syslog file's | 746 | 726 |
| gateway | plain, as `ship` sends it | 818 | 720 |
| `ship` | JSON | 200 | 209 |
| `ship` | logfmt | 315 | 325 |
| `ship` | plain | 420 | 328 |
| `ship` | plain, with no time | 274 | 268 |
| `ship` | a syslog file's | 548 | 605 |
| `ship` | an access log's | 266 | 294 |
| `ship` | CRI | 504 | 390 |

The votes alone cost the gateway 9 to 16% on plain lines, and with the search for [traces behind a prefix](../bugs/fixed/bug-tools-time-splits-a-trace.md) cost `ship` up to 33%.
Most was won back in reading the time: a short cut for `2027-01-05 10:00:00`, and a look at two letters before any search for a zone. Those two took Java's layout from 470 to 355. A request that is read again costs twice as much.

A later check of `ship` counted instructions with callgrind, which load does not move: 3,838 a line before and 3,913 after for JSON, and 7,003 and 7,244 for a syslog file.
In 60 alternating runs, JSON took the same time, and syslog 13 to 15% more. Its profile is flat, with no function over 5%, so that cost stays.

## Checks and limits

On about 300 sample files, most of them from the tests of lnav, the times, levels, hosts and events of 76fe31c changed only in three ways: two groups of lines behind `docker compose`'s and `kubectl`'s times were joined, and a date behind `start=` no longer dated a file.

`ship` settles a time and a host by the file's lines. The level is the gateway's to read, so it goes by the lines of that file in one request, and a line that is sent alone may be a guess.
Such a line may also get an `app` from its message's second word.

A container that has gone quiet may or may not have more of a trace to write, and waiting for it would hold up the others. So [an interleaved trace can be split](../bugs/fixed/bug-tools-time-splits-a-trace.md).

A fuzzer found that the text beside an inner record voted in a layout that was closed, and panicked. Its input is in `testdata`.
