# From a row to its lines, datasets as groups, and saved searches

## A row's lines

The page wrote `field:=value` for each group, so it hid its button after `bin`, `rename` or a second `stats`. Two of the outage recipes were dead ends.

| option | outcome |
| --- | --- |
| The page follows the stages | It would need a parser of its own |
| Each row carries its query | 10,000 queries in a reply, of which one is clicked |
| **`/api/v1/parse` takes the row** | The gateway follows its groups back through the stages (`syntax/row_lines.go`), and the page spells nothing |

- A bin holds numbers and durations alike, so its filter tests both: `took:(>=0.25 <0.5 OR >=250ms <500ms)`. `math floor(f / w)` would be shorter, but it uses floats, and so puts 0.3 in the bin 0.2 of width 0.1.
- Where a second `stats` takes only some rows, the query's own first half becomes a subquery. That names one field, and cannot name the group that lacks it. The reply then has a caveat, which the page shows.
- A zone's day may have 25 hours, so a row gives its `end`. The page would otherwise have to repeat the gateway's rules for steps.

`TestARowLeadsToItsLines` makes random pipelines whose rows carry their number of lines, and counts what each row's query finds. The two may differ only as the caveat says.

## `by dataset`

It gave one row, "(none)", since a dataset belongs to a batch and is no field.

| option | outcome |
| --- | --- |
| The gateway asks once for each dataset | It keeps the quick paths, but takes up to 256 fan-outs, and `top`, `compare` and subqueries would each need a case |
| A column that every table pretends to have | The quickest, but it touches each way of counting |
| **A stage on lines, which `stats` implies** | It works with every other stage, and a row's lines have a query |

At first the stage ran on each line, which is too slow for the plainest question. Where it is the only stage, a table now counts each of its datasets in turn by the usual quick paths (`segment/count_datasets.go`).
These are three runs each, in ms, on 506,000 lines in two datasets and three shards, on 3 crowded cores:

| `count()` by | | | |
| --- | --- | --- | --- |
| `dataset`, visiting each line (with the stage twice, which forces that) | 80 | 53 | 44 |
| `dataset`, each in turn | 3.7 | 1.6 | 1.4 |
| `service` | 3.0 | 2.4 | 1.6 |

A line's own field `dataset` wins, since queries already went by it. So such a line is not counted under its dataset.

## Saved searches

They are entries of the settings, which already reach every gateway, outlive control's disks, and can be read without it.
Nodes get them too, though they never read them: that is what lets control recover them, and it costs at most 1 MiB.

| choice | why |
| --- | --- |
| One entry for a search, and not for a role | Entries merge whole, so after a loss of control's state a role's list could go back whole |
| A random version in the value, and not the entry's revision | Tombstones are dropped by clearing the kind and putting the rest back, which changes every revision. A counter could repeat after a loss of state |
| The version finds the search | A rename is then an edit, and an edit of a search that was renamed meanwhile is refused |
| No change while control recovers | It may not know the latest version yet |

A control that starts from an old disk, and does not know it, can accept an edit of an old version. It does not confirm that edit, but the edit outranks the one that it missed.
