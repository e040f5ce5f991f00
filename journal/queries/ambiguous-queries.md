# Queries with two readings

**Decision.** `Parse` never changes what a text means. A form whose reading is seldom the one meant is refused where a query is new, by `RefuseAmbiguous`.

The forms are [stuck text](../bugs/fixed/bug-stuck-text-is-another-term.md), [Lucene's backslashes](../bugs/fixed/bug-lucene-backslashes-find-nothing.md), [pasted JSON](../bugs/fixed/bug-pasted-record-misses-its-line.md), and [another tool's stage after an ID](../bugs/fixed/bug-missing-stage-is-text.md).

| query | treatment |
| --- | --- |
| A search, a probe, a delete, a search that is being saved | Refused |
| A rule or an alert | Refused if its query is new or changed. A restore takes it |
| An alert's run, or a request with a cursor | Runs, since it was accepted once |
| A listed saved search, or an alert's link | Respelled by `Unambiguous`, in a form that every release reads alike |

## Options

| option | why not |
| --- | --- |
| Give the forms their likely meaning | Rules and alerts are stored as text, so they would change. Gateways of two releases would disagree, even between the pages of one search |
| Do so only in searches | One text would have two meanings. And an object that was pasted from inside a record does not say which field held it |
| Refuse them in `Parse` | Stored settings would stop working |

## Suspected wrong answers that were left

| case | why |
| --- | --- |
| `level:critical` misses a line with `severity=critical`, with a hint | Its `level` is `fatal`, as documented, and `severity:critical` finds it. A wider filter would make stored rules drop more. To store `level_original` too would change the IDs of a retry with no key |
| A lone `NOT FOUND` or `-jar` is only a negation | That is the language's usual form, so it cannot be refused |
| A mistyped value reads as 0 in a probe | No line has it, so 0 is right |
| One pattern has `failed2` and `succeeded2` | A word with a digit is a variable part. The count and its lines agree |
| LogQL's filters and `json` on a line whose text is not known | [Nothing stored can give that text](pushed-text.md) |
| In a LogQL label's expression, `.` matches a newline, which Loki's manual denies | `error=~".*timeout.*"` would stop finding stack traces. No Loki was at hand to show what it does |

## The forms that are refused

The error gives the spelling to use, so the manual shows only examples.

| Form | Write |
| --- | --- |
| `host:"w-1"*0`, with a wildcard between quoted and unquoted text | `host:"w-1"*"0"` |
| `host:web\-17`, where each backslash of an unquoted word could be an escape | `host:"web-17"` |
| `88-4123 \| geoip client_ip`, since a word after a bar may be another tool's stage. A pasted line counts as text if it has a time before its first bar, or a sentence after that bar | a [stage](../../docs/stages.md) of ours, or `"88-4123 \| geoip client_ip"` |
| `{"user":{"id":42}}`, or some members of a JSON object | `user.id:42`. For JSON inside a message, `'{"user":{"id":42}}'` |
| `level:critical` after a stage that sets the level, or leaves only the stored one | that filter first, or `level:fatal` |
| `where began!=ended` after a `stats` that has both columns | `math began - ended as d \| where d!=0`, or `began!="ended"` |

## Rare cases that the manual leaves out

- A pasted line with a `|` needs no quotes if a time comes before its first bar, or a sentence after it.
- A rule, delete, alert or saved search that is already stored in an ambiguous form keeps its meaning.
