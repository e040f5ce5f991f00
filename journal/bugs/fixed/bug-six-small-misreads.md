# Six odd inputs are confirmed, and stored changed

State: fixed

**Found by** an independent tester of the clients and connectors.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A record lost its `id` and `shard` | An `id` shaped like a line's made it an export | An export also needs `fields` and a numeric `shard` | `TestAnIDAloneDoesNotMakeAnExport` |
| `09:00:00 UTC +05:30` was read as UTC | An offset after a space was skipped as a trailer | It is read. Inside a line it needs a colon. The first fix took any four digits, and a tester of it found that `UTC +1200 points` moved a line | `TestAnOffsetMayStandApartFromUTC` |
| In autumn's repeated hour, live lines with no zone were an hour early | Only a file's order settled the hour | Elsewhere, a line that is sent within half an hour of the second pass is of that pass. Its time then counts as taken from the clock, so a retry cannot reuse its ID for another time | `TestTheTimeOfSendingSettlesTheRepeatedHour` |
| Loki's label `host` and a JSON line's `host` became one array | The rule for repeated names | The label wins, and the member is `host_2` | `TestALabelWinsOverAMemberOfItsName` |
| An access log's column that ends in `\\` took in the next | Any backslash escaped the quote | Only an odd number does | `TestAnEscapedBackslashMayEndAQuotedColumn` |
| `ship` left out a plain file's lines `[` and `]` | They were always taken to enclose records | Only a `[` before an object, and a `]` after one, are left out | `TestOnlyTheBracketsAroundRecordsAreLeftOut` |

**Cost.** `ship`'s state has a new member, `after_record`. The brackets of an empty array are stored as lines.
