# Suspected bugs that were left as they are

*Run* means that it was tried on the real program. The others are argued.

| case | run | why it stays |
| --- | --- | --- |
| A delete with `--forget-query` misses a match that comes back with a disk | no | Nothing tells a match from the last copy of another line, unless something is kept that can test text. That would confirm guesses at the secret, which the flag is there to prevent. A plain delete [covers it](../bugs/fixed/bug-unconfirmed-line-outlives-a-delete.md) |
| `user=\S+` masks a Loki label `user` too | yes | A label is a field, and a mask that names a field covers it. A collector may have made the label from the secret |
| `{"level":40,"msg":"x","lineno":3}` is `warn` | yes | pino writes that record too. [Two of Python's names](../bugs/fixed/bug-python-record-on-pino-scale.md) decide |
| `[Error 404] INFO handled` is an error | yes | Shipped as it stands, it is `INFO` |
| `a=1 msg=card declined severity=error will retry` has no level, and prose that ends `with severity=critical` has one | yes | Each is spelled like [a line that means the opposite](../bugs/fixed/bug-level-from-a-message-word.md). Both keep the field `severity` |
| `{"n":2,"items":[…]}` is one line | yes | An order with its items has the same shape. The array is a field, which filters read |
| A shipped JSON document with line breaks and no indentation is text | yes | No text is lost, but it has no fields and may be several lines. Only indented documents are promised. It could be decided, and was not built |
| A capped RELP backlog of over 128 MiB is sent again | no | RELP has no IDs and no way to say "wait". Past any bound, the gateway must break the cap, fill the disk or let the sender repeat. [It lets it repeat](../bugs/fixed/bug-capped-rsyslog-blocked-in-a-write.md) |
| A line with no time takes another neighbour's with a key than without | yes | 5 of 4,000 lines took the time after them in place of the one before. Either is a neighbour's. Moving them would rename the batches of a retry across an upgrade |
| `ship` refuses the rest of a gzip pipe after a kill, even from the same writer | no | Only the checksum at the stream's end shows that the writer is the same. All lines would have to be held until then, and a log's stream may never end. That was not built, and [guessing garbled lines](../bugs/fixed/bug-ship-loses-next-writer-after-packed-stream.md) |
