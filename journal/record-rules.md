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
