# Odd requests are confirmed, though their lines were dropped or changed

State: fixed

**Found by** an independent tester of the connectors.

| how it showed | cause | fix |
| --- | --- | --- |
| After a blank `_bulk` document, the next was stored under the wrong `_id` | Blank lines were skipped, so the next action was taken for the document, and its own document for the rest of that | An action in a document's place starts the next item, if a document follows it, or it has an ID and follows a blank line |
| The document of a misspelled action took its neighbour's `_id` | Any stray line counted as the rest of the last document | It does only if that document was not whole JSON |
| A Loki label named `log` became the message, and the line's text was lost | Labels and the line's members were one list when the message was chosen | If the best name for the message is a label's, the text is the message. A tester of that fix found the same with an OTLP resource's attribute, which can no longer serve either |
| Loki's `labels` beside `values` were dropped | An unknown member | They are read |
| OTLP from before 0.15 got 200, with nothing stored | Its lists have other names, and in protobuf another number | They are read |
| Undeclared gzip to `_doc` was stored as a message | Only JSON lines looked for it | Both share the check, which knows zlib, bzip2, xz and lz4 too. Its first form knew two of zlib's four headers, since the others can begin text. Such a body is now inflated, to see |

A sixth, a nested level and host after 1,000 other fields, went with [the one line parser](../../ingest/line-parser.md).

**What was weighed.** Refusing a whole `_bulk` request for one absent document, as Elasticsearch does, makes shippers drop the sound ones too.
Taking every blank line for a document would break bodies with a blank line after each line.

**Cost.** Each `_bulk` document's first name is read twice. That is lost in the noise: 919, 682 and 701 ns a line before, and 742, 653 and 636 after, in alternating runs of
`go test ./internal/write/intake -run '^$' -bench Request -cpu 2`. JSON lines took 620 to 655 before and 531 to 683 after, and syslog 555 to 1,092 and 619 to 883. A keyed request of these kinds that is retried across the upgrade may be stored in both forms.

**Test.** `TestNoRecordIsDroppedOrFiledUnderAnother` and `TestABodyIsReadToItsEndOrRefused` in `internal/write/intake`.
