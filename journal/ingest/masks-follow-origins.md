# Masks ask where a field was read from

**Decision.** When a mask finds something in a message, ingest's reader reads that message again. A value that needed no decoding is a substring of the message, so its address gives its exact place. The field is masked wherever that place is.

## The problem

Masks knew copies by their text alone. That could not tell `app=postgres` read from masked text from the same word in a masked URL, and each fix had moved the line between [leaks](../bugs/fixed/bug-mask-leaves-prefix-in-field.md) and [erased fields](../bugs/fixed/bug-mask-hits-level-by-chance.md).

## The options

| option | outcome |
| --- | --- |
| Teach masks kubectl's prefix | Rejected. Every new layout would leak until it was taught too |
| Mask every field whose value stands in masked text | Tried earlier, and [it erased `service`](../bugs/fixed/bug-mask-leaves-secret-in-field.md) |
| Record each field's place during ingest | Rejected by reasoning. Every line would pay, with rules or without |
| Use the addresses of the record's own strings | Free, but a held request is copied, and would be masked otherwise on its retry. All copies of a batch must have one text |
| Alter the covered characters, read again, and see which fields change | Rejected by reasoning. Altering `pod/` or `HTTP/` destroys the layout, and every field changes |
| Read the message again, and use those addresses | Built. It depends on the message alone |

The message is read without its colours, and before any mask has changed it, since one mask can make a layout unreadable to the next. The places then move with each replacement.
A value that had to be decoded has no place. It is masked as it is after its name, or else wherever its text is covered.

Text still decides for the fields that a shipper read. Fields by which rules select are no longer spared there: [later rules try both values](rules-fail-safe.md) instead.

## What was left

- `ship` takes a container's prefix off a JSON or logfmt record, so `pod/[^/]+` has no text to match. Showing every `pod` to masks as a prefix would erase the pod of every Kubernetes line under a mask meant for `deleting pod/x`.
- A name stays if the match begins in it. Otherwise `\S+@\S+` would rename the field of every `user=ann@x`.
- `level=warn` stays when `WARNING` is masked. It is our word, and `level_original` is masked.

## Cost

Medians of ten alternating runs on one core of a busy machine, in ns a line, with [the change to matches](rules-fail-safe.md). Runs of one build differ by up to 80%.

| | before | after |
| --- | --- | --- |
| `BenchmarkRules`, 20 rules, plain lines | 3,220 | 3,220 |
| the same, container lines | 10,380 | 9,530 |
| a mask that changes every message, plain lines | 12,020 | 14,250 |
| the same, container lines | 31,440 | 37,500 |

So only a line whose message is masked pays, about a fifth more. At first plain lines under 20 rules seemed 8 to 20% slower, which a profile could not place. Asking one memo about a field's name, where two were asked, made up for it.
