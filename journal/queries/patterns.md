# A line's template is its own, and the gateway folds templates into patterns

**Decision.** Grouping has two steps. A *template* is a pure function of one message, so no replica, segment or memory table can change it.
Shards count by template, as one more kind of count. The gateway folds the summed templates into *patterns*, and a new term, `pattern("…")`,
tests a line's template. If a shard has too many templates to send, the count's second pass has it count the leading patterns themselves.

## The problem

"What kinds of error are there?" gave 8,309 rows for 10,003 errors. The answer had to be exact, the same from any replica, and each row had to
lead to exactly its lines. But variants that differ by a word can be seen only by comparing lines.

## Options

Only the chosen ones were built.

| option | why not |
| --- | --- |
| the engine's stored patterns as they are | Only frequent, plain messages have one, and which do depends on the segment. `88-4123` is two slots, and a list has a pattern for each length. A template is coarser, and is defined so that a stored pattern with `0` in each slot gives the same one as its lines. The engine takes `added` and `dead` for IDs, so [their lines are read](../bugs/fixed/bug-patterns-hide-what-happened.md). |
| clustering on each node, as Drain does | The result depends on the order of the lines, so hedges would change the answer, and the shards' clusters would not add up. |
| a pattern's query as wildcards or an expression | `*` matches across words, so most patterns would overlap, and no spelling says "a number or an ID" as the template does. A term on templates is exact by construction, and settles a stored pattern without reading a line. |
| one marker in queries | Then `retry <_>` would also take `retry scheduled`. With `<#>` apart, unfolded templates never overlap, and only folded patterns need exceptions. |
| summing the cut first replies | The count would be less than what the pattern's query finds. |
| a sample in every shard's reply | 600 shards × 200 patterns × 400 bytes is 48 MB. A last round asks a few shards, with a fan-out of its own, so that it cannot spoil the verdict. |

Every shard has much the same common templates, so 600 lists of the commonest name few more than one does. Half of a cut reply is therefore
drawn by lots that differ from shard to shard. With many shards a cut reply uses only a third of its credit, so that the gateway reads less. The machine was too busy to show that gain by itself.

## What went wrong

- **Folding took 1.3 s** on the real logs' 97,000 templates, most of it in one map of every template less each word. Dividing by outline first, and a bound of
  2 MiB on what is compared, made it 0.5 s. Free text is sought among more templates than that, since its lines are the rare ones.
- **The first cache kept each piece's templates apart**, and the real logs overflowed it: 1,670 CPU-ms for a repeated count. With each text held once it is about 200.
- **That cache started afresh when full.** The untidy lines have 954,000 templates on a shard, so each pass interned them all and dropped them: 40 to 57 CPU-s
  for one answer, hedges included. A full cache now takes no more for a minute, a pruned count admits one new template in 32, and the search for samples is bounded: 14 to 21 CPU-s.
- **New patterns of one line crowded out the common ones**, and buried surges. So they rank after the surging, and a cut list takes the first and the largest in turn.
- **On the demo every pattern was surging**, because its logs hardly reach into the earlier range. The page then goes by the trends.

## Measured

One shard, 3.6 million lines in 30 minutes, on a crowded machine (`BenchmarkPatterns` in `storage/store`), in CPU-ms:

| lines | templates | histogram | first count | again | again, with a trend |
| --- | --- | --- | --- | --- | --- |
| plain | 7,062 | 7 | 179 | 30 | 43 |
| real | 96,984 | 6 | 1,975 | 203 | 204 |

[The tables below](#speed-on-a-cluster) have the times through a gateway. The goal was twice a histogram's time, and **it is missed**:

- A message outside a group must be decompressed and scanned, at about 1 µs, where a histogram spends 2 ns on a row. The floor for that is
  about 100 ns, for decompression and one vector pass. The template's scanner works a byte at a time, with a mispredicted branch at each word.
- Folding costs the gateway about 6 µs a template, whatever the number of lines.
- Every shard sends the text of the same templates.

Reasoned remedies: store each row's template number when a segment is built, which would make every count a tally; and send hashes, with each text asked of one shard.

## The rules in detail

A message's *template* depends on that message alone, so it is the same on every replica:

| in the message | in the template |
| --- | --- |
| a word with a digit, such as `88-4123`, `web-17` or `30ms`. `-`, `_`, `.`, `@`, `+`, `%`, `$` and `~` join the parts of a word | `<#>` |
| a word with a part of four or more letters that are all from a to f, as in a UUID, other than such words as `added` and `dead` | `<#>` |
| the plain words that end such a word, and its parts that say what happened: `s3.upload.reset`, `login_failed_2fa` | `<#>.upload.reset`, `<#>_failed_<#>` |
| a short name of a month or a day, or a word of over 100 bytes | `<#>` |
| several of those with only `:`, `/` or `,` between them | one `<#>` |
| a run of spaces; colour codes | one space; nothing |
| the lines after the first, such as a stack trace, once there have been two words | nothing |
| all after 240 bytes | `<...>` |

A line with no message is read as its field `event`, `event_name`, `body` or `text`. Failing those it is read as `name=value` for each field
but `level`, `host`, `service`, `trace_id` and `span_id`, in order of name with the nested ones last.

The gateway then folds the answer's templates into patterns:

- Three or more that differ in a word, or in a few, get `<_>` there. So do a word and an ID. Two words stay apart, since they are often opposites.
- Lines are not folded for differing in a word that says what happened, such as `ok`, `false`, `skipped` or `timeout`, unless a word of failure came before it.
- **`<_>` never hides a word of failure**, such as `failed`, `down` or `ParseError`. Lines that have one there get patterns of their own. If there are many kinds,
  the rarer ones share a pattern that has `<!>` there.
- Where two or more words go on in 24 ways or more, the rest is free text, `<...>`. Common endings stay apart.

`pattern` shows the markers of failure as `<!>`, and the others as `<_>`. Folding depends on the lines in the answer, so another query or range may fold differently.

The [words of failure](../../internal/model/template/outcome.go) are English. Inside an ID only the commonest are seen, and only with a capital: `s3UploadFailed` is `<#>Failed`.

## Speed on a cluster

These figures are from commit 4ed6b19 or shortly before.

```sh
go test ./internal/read/explore -run '^$' -bench Patterns -benchtime 11x
```

That asks a gateway of 12 nodes about 30 minutes of plain lines, which have about 7,000 templates. The table has the median of 11 requests in turn, in ms, for a histogram and
for the first 200 patterns, without `step`. The whole cluster ran on 4 cores of a 32-core AMD EPYC, which it had to itself while the other cores were busy.

| shards | lines in each | `level:error`: histogram | patterns | `*`: histogram | patterns |
| --- | --- | --- | --- | --- | --- |
| 3 | 3,600,000 | 4.3 | 13 | 6.6 | 72 |
| 100 | 120,000 | 16 | 52 | 21 | 427 |
| 600 | 10,000 | 30 | 81 | 30 | 784 |

Other lines cost more. These are CPU-seconds of all members, for the first request and for the next, on one shard with 3.6 million lines in the range:

| lines | templates | `level:error` | `*` |
| --- | --- | --- | --- |
| plain | 7,000 | 0.03, 0.01 | 0.2, 0.1 |
| real | 97,000 | 0.07, 0.05 | 3.2, 1.4 |
| untidy | 954,000 | 2.3, 1.6 | 21, 14 |
