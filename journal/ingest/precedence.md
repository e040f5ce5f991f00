# One order of precedence

**The problem.** A line's service, pod, tenant and level were each decided in several places, by whichever value came first. Seven tests of the real programs showed wrong, complete answers: a pod's errors filed under the pods that they named, a service's lines under the service that it called, and `level:error` missing the kubelet's errors. Four earlier fixes of single cases had been taken back ([tenant](../bugs/fixed/bug-unleveled-pair-replaces-tenant.md), [service](../bugs/fixed/bug-mentioned-service-escapes-rules.md)).

**The decision.** [The manual](../../docs/parsing.md#when-sources-disagree) states three orders, and package `normal` applies them: `precedence.go` for fields, `written_level.go` for the level, and `times.go` with `readBody` for the time. Decoders and `ship` only say which fields are a line's origin. No rule for times changed.

## Fields

| option | result |
| --- | --- |
| The line's own value wins, as before | A pod's log loses its pod |
| The origin wins, and the other value is dropped | Tried earlier. A stored mask for the other value stops applying, with no sign |
| An array of both | Tried earlier. Drops, negations, LogQL and counts all went wrong |
| The origin wins over prose, but not over a JSON record | It cannot be decided: an operator's JSON names other pods, and `log/slog` writes a record's own fields after prose |
| **The origin wins, the other value is `NAME_2`, and rules try both** | Chosen. Loki's labels already worked so |

The price is that `--field` is no longer a default for lines that lack the field. The host that `ship` adds unasked still is, because a collector's syslog file holds other machines' lines.

**How `ship` says it.** Renaming a member in `ship` would miss the names that appear only when the gateway unwraps a record, such as `labels.pod`. So where a name clashes, `ship` writes a null member, `"line_origin pod=web-7":null`. A gateway of the previous release passes over it, and stores what it always did.

**The header.** Renaming `tenant` where the tenant is added looked simplest. But by then a pushed line's skeleton names that field, so LogQL would have printed the header's value inside the text, and a long line has been cut by its names. `normal` does it instead.

## The level

"The text always beats syslog's priority" is wrong: the kernel logs `INFO: task blocked` at the priority `err`, on purpose. Only `info` and `notice` can be a transport's default, and so can Docker's number for stderr, which its container's ID gives away. Docker's syslog driver leaves that sign only in its default tag. Under another tag, its `err` stays.

A displaced level cannot go in `level_original`. LogQL's label `level` reads that first, so it would have disagreed with searches. It goes in `level_2`, which rules do not try.

A word in a sentence [replaces no default](../bugs/fixed/bug-word-in-a-sentence-replaces-a-level.md). After prose, `severity=critical` is what the line is about, so only a pair named `level` replaces a default. A level in a Loki entry's metadata is that line's own, so only a stream's label gives way.

## Retries across the upgrade

A request with no key is named by its lines' sizes. So second values from the text, the header and a replaced level are all applied after a line is measured, and such a retry keeps its IDs. Sizes still change where a label or a resource displaces a member under another name, and for Kubernetes' levels, klog's one pair and coloured levels.

The readers for cluster versions before 5 are deleted, since nothing looks for a first try under them.

## Evidence

The previous release and this one read 63,107 lines alike, but for the intended fields and levels. No time or message changed. The lines were real and made-up logs, each sent as JSON lines, by `ship`, inside syslog and journald records, by Loki and by OTLP.

The machine was too busy for timing, so these are instructions, counted by `cachegrind`, from a request's bytes to its records:

| benchmark | change |
| --- | --- |
| JSON lines | +2.5% |
| OTLP, protobuf | +3.1% |
| Loki, protobuf | −1.8% |
| plain text | +2 to 4% |
| syslog, decoding alone | +18% |

Syslog pays for looking at the first three words of each `info` line. Two short cuts were tried before that search, one for words in lower case and one for the names of levels. Each cost as much as it saved, and both were removed.
A third, for the words of a path, saved 1% and was dropped too. The search takes about 80 ns, and a cluster spends about 6 µs on a syslog line. In five alternating runs of a million `info` lines on a busy machine, all members together took 5.4 to 7.1 s of processor time before the change, and 5.3 to 6.8 s after it.

Loki's route gains because a wrong guess came to light. The test that lines allocate nothing ran at a cluster version that kept no labels, while real pushes with varying metadata made 5.5 allocations a line. They now make none. Most of that gain came before the table's baseline.

## Examples that the manual leaves out

An OTLP resource's `service.name` wins over an attribute `service`. The kubelet's errors are `error`, though journald gave them the priority 6. A level is stored without its colours. An export from Shardlight keeps its own fields.

## Rare cases that the manual leaves out

| case | outcome |
|---|---|
| A Loki label and a JSON member share a name such as `log` or `severity` | The field is an array of both, and LogQL sees the label |
