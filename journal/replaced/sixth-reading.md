# Why 0.3.3 reads lines as 0.3.2 does

A keyed batch's ID covers its lines' times, and what the rules did with them. So a gateway that reads a line otherwise stores a retry twice across the upgrade, unless the change waits for a new cluster version, and the [former reading is kept for retries](../bugs/fixed/bug-redated-retry-crosses-upgrade.md).

A sixth version was built that way, for [rarer zones](../bugs/fixed/bug-unknown-zone-name-is-utc.md) and [pino's levels](../bugs/fixed/bug-pino-record-on-python-scale.md). The search for a first try went through a list of past readings, in the place of one. That part held: rolling upgrades from 0.3.0, 0.3.1 and 0.3.2 under load stored about 1,000 resent requests once each, as did backups and the archive.

It was dropped, because an independent test found that the new readings did more harm than the bugs.

| change | what broke |
| --- | --- |
| `pathname` is a sign of Python only if it ends in `.py` | A Python script with no suffix lost a level on every line, so a stored rule that drops `level:debug` took its INFO lines |
| 25 more names are zones before `]` or `[pid]` | `GST [18%] applied` and `NDT [10.0.0.7]` moved by hours, even under `zone=UTC` |
| Levels differ between the two readings | A precise retry that crossed the upgrade and a delete was stored twice under a route by level, and so was a rebatched `_bulk` |

Taking a name for a zone whenever that made its line live was also tried. A day's log with many lines that start with `PET` has one that is just five hours old, which moved them all.

Reading the names only in a time field and in Java's layout broke nothing. It is too little to pay for a version, which costs [refusals beside a missing shard](../bugs/fixed/bug-mentioned-date-stops-diverting.md), and should go with the next one.
