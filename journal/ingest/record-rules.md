# What a record means

**Decision.** Every protocol's record goes through the same steps in `intake/normal`: unwrap it, choose its time and
level, read its message with the line parser, and merge repeated names. The sender's own values win, and
the message stays as it was sent (ab4a1f0, 1ca5297).

## The problem

Small files, each made after a fault that users of other log tools had reported, gave wrong answers marked
complete. A duration named `time` put a line in 1977, Nextcloud's "info" became `fatal`, and three error
lines through the Collector gave 0 for `level:error`. `internal/testing/cases` has them all.

## Choices

The alternatives were only reasoned about.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Several times | The protocol's own, or else the nearest to the sending, by a margin of a minute | The nearest with no margin prefers a shipper's time of reading to the application's |
| The same, keyed and with no `sent_at` | The later one | The gateway's clock could choose otherwise on a retry |
| A body's time or the Collector's | The body's, if it has a zone | A guess of UTC would move most of the world's lines by hours |
| JSON in a text body | Its members are added, and the text stays the message | Replacing the message loses the original, or stores it twice. Loki's JSON lines keep their documented reading |
| A repeated name | A JSON array, except for `level` | `a_2` cannot be found by `a`. A line needs one level to be shown and counted |
| Too many fields | The smallest member that is to blame becomes text | It works on flat names, so OTLP's maps get the rule too. The text is rebuilt, not the sender's spelling |
| Elasticsearch's pipelines | Refuse any with a processor that is not known only to add | Refusing all stops Filebeat's modules. A list of redacting processors misses `set` and `script` |
| A request that names a pipeline | Store its lines | Refusing makes senders drop them, and a gateway keeps no list of the pipelines that it accepted |

## Cost

Nanoseconds a line from the socket to the writer, for the fleet's plain lines, keyed. Each is the median of
alternating runs on one core of a heavily loaded AMD EPYC: 11 runs for the first version, and 61 for the last.

```sh
go test ./internal/write/intake -run '^$' -bench 'Request/./plain|Syslog' -benchtime 20x -cpu 1
```

| protocol | b2e3646 | first version (1ca5297) | b2e3646 | with short cuts |
| --- | --- | --- | --- | --- |
| JSON lines | 659 | 908 | 730 | 780 |
| `_bulk` | 973 | 1,164 | 1,005 | 997 |
| OTLP, protobuf | 967 | 1,324 | 1,010 | 774 |
| OTLP, JSON | 1,094 | 1,536 | 1,102 | 903 |
| Loki, protobuf | 786 | 1,198 | 849 | 749 |
| Loki, JSON | 598 | 995 | 643 | 643 |
| syslog | 988 | 1,560 | 1,044 | 871 |

JSON lines are still 7% dearer to decode by the medians, and 22% by the fastest runs (412 and 502), where
`_bulk` is 17% dearer too. That is about 1% of the 6 µs that a line costs in all. It was [won back later](decode-cost.md).

The first version read any text body that ended in a quote, in case that closed a pair. A quarter of the
fleet's lines end in a user agent, so this was a fifth of the time. It now needs an `=` too. The rest of the new
work could not be avoided, and was paid for elsewhere (c2a1ae8): short cuts for the commonest pairs and keys, and
remembering the last whole second that was read.

OTLP's JSON seemed to gain and lose a third from one build to the next. `protojson` adds spaces in about half
of all builds, on purpose, so the benchmark now compacts its input. The first version's figure predates that.

## The rules in detail

A level's name in any of those fields beats a number. A number is rewritten only if the record
shows its scale, and otherwise stays the level.

| scale | shown by |
| --- | --- |
| OpenTelemetry's, 1 to 24 | the name `severity_number`. It also beats a word that is no level |
| syslog's, 0 to 7 | the name `PRIORITY`, or a field such as `facility` or `short_message` |
| pino's and bunyan's, 10 to 60 | `level`, with `msg`, `v`, or `pid` and `hostname`. With only `msg`, `lineno` and `funcName` together show Python's instead |
| Python's, 10 to 50 | the name `levelno` |

A record that a tool has wrapped keeps its own time, message and fields.

| written by | shape | stored |
| --- | --- | --- |
| `shardlight search -o json`, the page's export | `{"id","shard","dataset","time","message","fields"}` | the line as it was, under a new ID |
| `logcli --output jsonl` | `{"labels","line","timestamp"}` | the line as the message, and the labels as fields |
| `elasticdump` | `{"_index","_id","_source"}` | `_source`, with `_index` and `_id` |
| an `update` in `_bulk` | `{"doc"}` or `{"upsert"}` | that document |
| OpenTelemetry's exporters | a `body`, with a severity or a resource; or `{"resourceLogs"}` | as through [OTLP](../../docs/ingest.md#otlp) |
| `journalctl --all --output json` | arrays such as `[104,7]` | their bytes |

### Times

Times are kept to the nanosecond, from 1678 to 2261. No line is refused for its age.

| form | examples |
| --- | --- |
| RFC 3339 and its neighbours | `2027-01-05T10:00:00.123+01:00`, `2027-01-05 10:00:00,139`, `2027/1/5 9:00:00`, `20270105T100000Z` |
| with a month's name | `17/May/2015:10:05:03 +0000`, `Tue, 05 Jan 2027 10:00:00 GMT`, `January 5, 2027 12:30:00 AM` |
| with no year | `Dec 31 23:59:58`: the year that puts it nearest to its arrival |
| since the Unix epoch, from 1973 on | seconds, milliseconds, microseconds or nanoseconds, told apart by size: `1799143200.123456789` |
| in several members | `{"seconds":…,"nanos":…}` under a name for the time, and its like; `date`, `time` and `tz` |

Abbreviations such as `PDT` and `CET` are read. Those with several common meanings, such as
`CST`, `IST` and `AST`, take [the one that makes the line live](../../docs/parsing.md#doubtful-lines). For a backlog, give `zone`, or they are read as UTC. Such a time also stays in its field, or in `time_original`.
`01/02/2027` is ambiguous, and is not read as a time. A time in the hour that `zone` repeats in autumn is the
first of the two, unless it was sent within half an hour of the second.

Of several times, the protocol's own wins: OTLP's, Loki's, syslog's, `@timestamp` in `_bulk`, and
in JSON lines a `time` that is a date or in nanoseconds. Otherwise the first name in the table above
serves, unless another time is nearer to the sending by over a minute (a day, if it has no zone). A keyed
request with no `sent_at` counts the later time as nearer. The others stay as fields.
Beside OTLP's observed time, a field's time serves unless it is over a day later. A whole number of up to 13 digits, which may be a duration, or a `date` must also be under a week older, or a year if it falls between whole seconds.

The first day of 1970 is no time. Nor is one in a message's text that lies over a day after `sent_at`, or else the arrival, as in `2030-01-01 00:00:00 certificate expires`.
A keyed request needs `sent_at` for that rule. A line with no usable time takes its nearest neighbour's, or else `sent_at`, or else the
arrival time, and keeps what it had in a field.

### OTLP

| OTLP | becomes |
| --- | --- |
| `time_unix_nano`, or else a time among the attributes, or one with a zone in the body, or else `observed_time_unix_nano` | the timestamp |
| the body | the message. A map is flattened like a JSON line |
| severity text that is a level's name, or else the number | `level` |
| bytes | their text if they are UTF-8 text, and otherwise base64 |
| attributes of the record, scope and resource | fields under their own names. One named as a member of the record, such as `level`, becomes `attributes.level` |
| trace ID, span ID, event name, scope | `trace_id`, `span_id`, `event_name`, `scope.name`, `scope.version` |

The names from before OTLP 0.15, such as `instrumentationLibraryLogs`, are read too. No record is rejected through `partial_success`. Traces and metrics are not served.

### Syslog

A year is part of the time, wherever it stands. A network device's counter before the time becomes
`sequence`, and its name there the host. Brackets with no `name="value"` are part of the message.

A program's own format is no header. A message that starts like Python's `2027-01-05 10:00:00,123` is kept whole, with the time of its arrival. After
`2027-01-05 10:00:00`, the next word stays in the message unless `APP[PID]:` follows it. A level in capitals is never a host.
