# One meaning for each word

**Decision.** The code uses the field's usual word where there is one. Any other has the one meaning that the [glossary](../../docs/glossary.md) gives.
Stored keys keep their names, such as `marks` in `ship`'s state. Other entries of this journal use the words of their time:

| then | now |
| --- | --- |
| joint | word pair |
| refrain | repeated line |
| sieve, in a segment's text | Bloom index |
| sieve, of a pattern's slots | predicate |
| a tail's mark | bookmark |
| a tail's stray, in a log that it has left | stranded batch |
| the write-ahead log's mark | sync point |
| a marked line of text | headed |
| a doubtful reading of a time | ambiguous |
| hearsay | peer liveness |

**Kept.** *Doubt* is in the API, as `doubt` and `doubt_until`, so another name in the code would have made two for one thing.

**Not done.** A replica's evidence of rollbacks is listed in one file, `evidence.go`, but its rules are still methods of `Replica`.
They read the replica's history, configuration and peers, so hiding them behind one type would be a redesign of code that guards data.
Likewise a `peer` keeps seven booleans, most of which change at different events and are no single state.

## Words that only the code uses

[The glossary](../../docs/glossary.md) has the rest.

- **Tally:** counts of lines, by time or by a field's value.
- **Cell:** the lines of one group in one step of time, with the sums of a statistic over them.
- **Sieve:** a table of hashes that keeps a field's rare or unwanted values out of a count.
- **Bookmark:** how far a tail has passed in one replica's log.
- **Debt:** a saved batch that a replica has been told of, and has yet to find.
- **Legacy:** what a controller may not store, and so leaves in the other control members' memory for its successor.
- **Broad:** said of a search with no small limit, such as an export. It yields to **narrow** ones.
