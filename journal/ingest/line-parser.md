# One line parser, applied at the gateway

**Decision.** `internal/write/intake/text` finds the time, level and fields in a body of text. The gateway
applies it to every route's messages. `ship` uses it only for what needs the whole file (the time,
and where events end), and sends plain lines with no level or fields of its own making.

## The problem

At b2e3646 the rules lived in `internal/write/ship/parse`. Three error lines sent through the OpenTelemetry
Collector gave 0 for `level:error 77-9001`, and 3 through `ship`. The rules were also a list of
layouts: a time counted only in a line's first two words, and lines joined only if they looked
like one of six languages' traces. `internal/testing/cases` holds the small files that showed it.

## Options

| option | outcome |
| --- | --- |
| `ship` sends the level and fields too, and the gateway reads only other senders' text | Only reasoned about. The rules for merging inner fields with the sender's would be written twice, and a line with no level, such as an access log's, would be read twice anyway |
| `text` also picks the time, message and level among a record's members | Only reasoned about. It needs `normal`'s table of names, and `normal` imports `text`. So `text` finds names and values, and `normal` gives them meaning |
| the gateway reads everything, and `ship` only the head | Chosen. The routes cannot disagree, since there is one reader of fields. The cost is gateway time for each plain line, and that `ship` must not be newer than its gateways |
| Go's `time.Parse` for `--time-format` | Only reasoned about. It cannot say where a time ends inside a line, and operators know strftime better. The directives reuse `stamp`'s reader |

## What it costs

`ship`'s parsing got slower, until that was [won back](decode-cost.md). These are nanoseconds a line from `BenchmarkAppend` in `internal/write/ship/parse`, with
the same benchmark copied into b2e3646. Each is the median of 31 alternating runs on one core of a 32-core AMD EPYC
whose load average was about 140, so only the ratios mean much.

| line | b2e3646 | this change |
| --- | --- | --- |
| JSON | 510 | 695 |
| logfmt | 702 | 1,000 |
| plain, with a time and level | 727 | 862 |
| plain, with neither | 734 | 720 |
| syslog file | 993 | 1,267 |
| access log | 707 | 963 |
| CRI | 829 | 983 |

JSON does not pass through `text` at all. Its difference was not profiled, and includes `normal`'s wider survey of a
record's members. A first version (3120668) took 1.9 times as long as b2e3646 on access logs and 1.7 on syslog files. It looked for a
level inside the request, placed a time with no year in the zone three times, and lower-cased every word.

In the same runs, `text.Read` took 179 ns on prose, 153 on logfmt, 297 on a Java line and 756 on an access log's, with no allocation.
`MayHoldFields`, which is all that a line with its own level pays, took 10. The fastest runs took 50 to 68% of these.

## What real logs showed

The hand-written cases all passed with "the first time in the first 200 bytes". Public logs of about a hundred
services then showed it wrong: a program that starts its lines with only a clock had dates from its messages taken as their times,
years off and with no warning. Since f0f2c55 a time is part of the message if it follows a clock, eight words, or a level and
more than two words. The same logs gave `LOG` with no colon, one-digit minutes, and a year after an unknown zone.

Times that are still not found, and are reported instead: a date with no separators (`081109 203615`), a count since 1970 between spaces
in a later column, and a JSON member with an unusual name. Taking any member that parses as a time was rejected by
reasoning, since `user.created_at` would file a live line years back.

## Ambiguous dates

The first rule (10cc649) read `03/04/2026` as whichever date lay within a week of the line before. It needed
no state, and it was wrong for sparse files: after `3/17/2026`, the line `4/2/2026` had no reading that near, and
silently took the earlier line's time. Since 1038a91 an unambiguous date fixes the file's order, which is kept with the
cursor and looked for ahead.

Taking whichever reading of `26/03/17` falls in the last year would make Spark's logs work unasked. It was
rejected by reasoning: an old file's `23/05/26` would become a date in 2026, with no warning. Only a reading
within three days of the file's last change is taken. Otherwise `ship` reports the lines and names `--time-format`.

## Events

"A line that starts no event continues one" has two known ways to go wrong, and each has a bound.

- One timed banner over thousands of bare lines would make them one line. After 200 lines that do not look like a trace,
  the event ends. The number is a judgement, and was not measured.
- A time in any column makes `WHERE d > '2027-01-01 10:00'` look like a new event. So a time in a later column starts
  one only where the event before had its own time in a later column too, and one in single quotes never does.

## Cut container lines

The cuts of stdout and stderr can alternate, while a cursor is one offset. Keeping the unfinished line in the
cursor was rejected by reasoning: it would put up to 8 MiB in a state file that is rewritten every second. Instead
the parser reorders that stretch in a copy, and takes all of it or none.

## Keyed retries

Where a keyed request is cut depends on which fields the first release took for times. Marking each new spelling
inside the live reader would have taken about 14 marks, which every later change would have had to keep right.
`stamp/frozen` was a copy that never changed, of 473 lines. Now `stamp.ParseBase` reads that grammar in 160, from the live reader's parts, and the copy is only the tests' oracle: two million mutated times and every zone name of up to four letters must read the same.

## The rules in detail

### Level

The level of plain text is the first [well-known name](../../docs/ingest.md#names) among the three words before the time or the six after it, or with no time the first three.
It must be marked: in capitals, in brackets, in a column of its own, first and before a colon, or straight after the time. So "no error here" has none.
`D`, `I`, `W`, `E` and `F` count in brackets or straight after the time, and so do the marks of klog, PostgreSQL and Redis.

### Time

A line's time is the first within its first 200 bytes, in any column. These are not its time:

- one in a sentence, past the eighth word, well after the level, or behind a label, as in `INFO late, eta=…`
- one in an object behind the line's own time, unless the two agree but for a zone
- the first day of 1970, and one over a day after the sending or the file's last change

| spelling | examples |
| --- | --- |
| year first | `2027-01-05T10:00:00.123Z`, `2027/1/5 10:00`, `20270105T100000`, `2027 Jan 5 10:00:00` |
| a month's English name | `05/Jan/2027:10:00:00 +0100`, `Jan 5, 2027 3:00 PM`, `Tue Jan  5 10:00:00 2027` |
| year last | `17.03.2027 10:00:00`, `3/17/2027 2:00 p.m.`, `17/03/27 14:00`. With dots, the day comes first |
| no year | `Jan  5 10:00:00`, `01-05 10:00:00.123`. In a file, it falls in the year up to the last change |
| since 1970 | `1799143200.123`, or seconds to nanoseconds at the line's start or in a column of their own |
| the zone | `Z`, `+01:00`, `UTC+2`, `CET`, `Europe/Paris`. One that is also a word, such as `CAT` or `pdt`, counts only where no prose can follow. With none, `--time-zone` or `zone` applies |

In a container's log, the runtime's time serves unless the line has a plausible one with a year and a zone, at most a year older.

In a file, a line with no time takes that of the line before, or at the start the first within 200 lines. With no such line, or once none has had a time for 5 seconds of following, it takes the time of shipping.
`ship` reports such lines, and those that show a time which it cannot read. Two flags then tell it where to look:

```sh
shardlight ship --time-field event.created audit.json
shardlight ship --time-format '%y/%m/%d %H:%M:%S' spark.log
```

`--time-format` takes strftime's `%Y %y %m %b %B %d %e %j %a %A %H %I %p %M %S %f %z %Z %s %F %T %D %R %%`. In a record, the member that fits serves, and only `time` or `@timestamp` overrules it.
Lines that the flags do not fit are read as usual.

### Doubtful lines

Some text reads in two ways, so the parser looks outside the line. Its *neighbours* are the lines of the same request or file whose heads have the same shape.
A time is *live* within 15 minutes of `sent_at`, or else of an unkeyed request's arrival, or of the file's last change. Documents with an `_id` count as keyed.

| doubt | example | what decides |
| --- | --- | --- |
| a zone, or the message | `10:00:00 +12 pallets` | a unit, as in `-12 C`, or a spelling such as `+0100`. Else most neighbours, or the reading that is live or near the line before |
| which zone | `CST`, `IST`, `AST` | the zone that you gave, if it is one of them. Else the meaning that makes this line, or another beside it, live |
| the line's time, or one that it mentions | `INFO backup: 2026-12-15 03:00 done` | most neighbours, unless the time is live and follows the level directly |
| a host, or the message | `TIME Mail delivery: failed` | a process ID, or most neighbours |
| a level, or a logger's name | `TIME [alert] INFO sent` | where most neighbours have their level |
| day or month first | `03/04/2027` | in a file, another date, or the reading within three days of the last change. Else the line has no time |
| the hour that autumn repeats | `02:30:00` | the order of a file's lines, or when the line was written |

Where nothing decides one of the first five, the line is read in the likelier way, and keeps its text. `ship` reports such times, and a gateway counts its guesses in `shardlight_intake_guesses_total`.
Both also count a line that may have been outvoted wrongly, such as an old `INFO TIME text` among `INFO text`.
To leave no doubt, send `time`, `level` and `host` as fields, or give `--time-format` and `--time-zone`.

### Events

`ship` keeps the lines of one event together, up to 1 MiB, unless you give `--join=false`. An
event is sent when the next begins, or after a second of silence.

- After a plain line that has a time or starts with a level, each line that does not start so continues it: up to 200, and any number that look like a stack trace.
- After any other plain line, only a stack trace of Java, Python, Go, .NET, Ruby or JavaScript does.
- A trace is also one event behind a prefix on each line, as from `docker logs -t`, `docker compose logs`, `kubectl logs --timestamps` or `journalctl`. The prefixes stay in its text.
- Up to 100 lines of other containers may stand between two lines of an event. They are not waited for, so such an event may be split where a read ends. `ship` reports the frames that it stores apart.
- A record with a time, a level or a message always starts an event, as does a Go panic.
- Lines of different containers or streams never join, nor do lines that a runtime stamped over a second apart, except in an indented object.

Blank lines inside an event stay in it. Where no newline follows, a carriage return ends a line too.

## Rare cases that the manual leaves out

- A time behind several words, as in `myapp 1.2 (built DATE)`, dates only its own line and stack trace, and not the lines that follow.
- Kubernetes' own JSON records are `info` if they have a verbosity `v`, and otherwise `error`.
- Docker's syslog driver is recognised only by its default tag. With another tag, its level for stdout or stderr does not count as a default.
- The time at which a collector or a container runtime saw a line wins over a member `date`, or a date that follows a word, unless they are within a minute.
