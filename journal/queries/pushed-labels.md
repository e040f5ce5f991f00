# The labels of a line that was pushed

**Decision.** A pushed line lists its labels' names in a hidden field. A label whose value the stored fields would not give has a hidden field of its own.

Ingest merges a stream's labels, metadata, and what it reads from the text. LogQL treats them differently:

| a label that was | a parser's value of that name | in a series with no `by` |
| --- | --- | --- |
| pushed | becomes `NAME_extracted` | yes |
| set by a stage | is passed over | yes |
| only read by ingest | replaces it | if the query names it |

A line with no such list takes the settings' stream labels for pushed ones. A bare parser replaces only the array that ingest made of a repeated name, since any other field may have been pushed.

## Options

| option | why not |
| --- | --- |
| Store `service_name` and `app_extracted` as plain fields | Stored rules would select other lines, so a retry across the upgrade could be divided otherwise, and stored twice |
| Add Loki's other names to the derived label | A text's `name=ann` would become its service |
| Keep every label's value in one hidden field | A selector would need an expression on it, and each trace ID would be stored twice |

## What else it touches

| | |
| --- | --- |
| Retries | The fields are added after a line is measured, and no rule sees them. So no ID changes |
| Masks | A hidden label takes the masked value of the field that it copies |
| The index | A filter after a parser used to skip lines that were stored with another value. It now skips only those whose text also lacks the value |
| Series | One with no `by` reads all of a line's fields, since any may be a pushed label. As in Loki, metadata such as a trace ID splits it |
| Limits | An expression is compiled once more for the hidden field, on a budget of its own, so that no query passes a limit anew |
| Upgrades | The fields are written, and plans have `AsLabels.Stream` and `Series.Named`, from cluster version 5 |
