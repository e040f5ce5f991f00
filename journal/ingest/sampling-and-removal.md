# Rules that sample lines and remove fields

**Decision.** A sample is a drop that spares the lines whose hash is below its share. A removal finds the text of its values by the means that masks have, and deletes the field after the last rule. Neither changes a receipt's format.

## Sampling

| question | options, and the choice |
| --- | --- |
| What is hashed without `by` | The text alone keeps all or none of 10,000 equal health checks in one second. The line's place in its request changes when a shipper batches again. **The time, the text, and the number of equal lines before it** |
| A secret in the hash | It would give two clusters different traces. **None** |
| A retry after the share has grown | A new fate in the receipt could keep those lines out for good. But a log that is sent again after too small a sample would then be acknowledged and not saved, under no rule. **They count as dropped**, and meet the new rules |
| `by` is out of sight | **The line is kept**, as with a drop |

The third choice hid a trap. Dropped lines meet the new rules as a smaller request, in which equal lines would be numbered from 0 again, and so draw new lots. Every unrelated change of the rules would then have let more of them in.
So lots are drawn for the chunk as it came, and the smaller request carries its own.

## Removal

A generated mask such as `cookie=\S+` was the cheap way. It also takes `db_cookie`, ends at a space inside quotes, and cannot find the user agent of an access log, which has no name before it.
So a removal masks the place that ingest's reader gives, the value after its name, and that name's pairs and members in text that gave no fields.

Whether to mask a value elsewhere in the line is a trade. To do so always would mask each `3` when a count of retries is removed, and a service's name when a duplicate label is. Never to do so leaves a token that the message repeats.
A value is masked everywhere if it is too long to be there by chance, and no remaining field has it.

The property test and a run with real processes found four mistakes of mine:

- Members of objects in an array were masked in their field, and not in a message that quoted them twice.
- JSON that was cut short, inside a container's record, gave no field and was not searched. Quoted strings are now searched in turn.
- Where the reader had decoded a value and knew no place for it, I masked every copy. The path `/` then took the slashes of the date. Now each copy is changed in turn, and the one that changes the field is masked.
- A value of 20 MB was masked only in its first piece. One that is open where the line's head ends is now masked in the later pieces too.

## A value that starts out of sight

A piece comes with its line's first 64 KiB and 16 KiB on either side. A value that started between those was stored from its second piece on.

| option | why not |
| --- | --- |
| Mask every later piece under any removal | One rule for cookies would blank all but 8 MiB of every long line. Kept for a `ship` that says nothing |
| Carry a lexer's state from piece to piece | One stray quote in prose turns it inside out, and then it fails open |
| **Whoever cuts the line lists the keys whose values it has not seen end** | Chosen. Each key is judged by itself, and any doubt lists it. A piece is masked whole if a removed name is listed |

It masks too much where JSON is quoted twice, since no such value is seen to end, and after a long value has ended. A mere copy of a value, in a piece that does not have its key in sight, is still not found.

## Cost

`BenchmarkRules`, one core of a crowded Xeon at 2.8 GHz, in µs a line for the whole request. Each is the median of three runs, which differed by up to a half.

| rules | plain | container |
| --- | --- | --- |
| none | 1.1 | 2.5 |
| a sample that hashes and keeps every line | 2.6 | 4.0 |
| a removal that finds nothing | 2.4 | 3.5 |
| a removal of `trace_id` | 7.8 | 9.5 |
| twenty drops, routes and masks | 5.2 | 17.3 |

A removal that finds its field is the dearest single rule. It has not been profiled. A `match` spares the other lines that cost.
