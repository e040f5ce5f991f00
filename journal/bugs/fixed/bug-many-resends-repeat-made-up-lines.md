# After many edits and resends, a resend can repeat made-up lines

State: fixed

**Found by** a model test of [the bound on the search for them](bug-edited-drop-rule-stalls-backlog.md). 0.3.2 has no bound, and stalls instead.

**How it shows.** A keyed request is sent under seven lists of rules in turn, and each keeps some more of its lines. Only the last lines go to a dataset that still has them. One more resend stores those again, and its gateway logs a warning.

**Cause.** The IDs of made-up lines cover every earlier resend. Once those batches are gone, each subset of the lists is a possible history, and the search ends after 64. With no retention, that covers any history of six lists, and one resend under nine. Moves of the sender's alias or role count as lists too. Where only a loss or a shortened retention can have taken some of the earlier batches, the search also ends after 400,000 lines.

An independent test reached both limits sooner. Where a dataset has a retention, unlikely histories use up the 64, so two resends among eight lists can do. And after a shortened retention, one resend of 100,000 lines across five edits can.

**What was tried.**

| option | result |
| --- | --- |
| Remember each list's fate for each line | A history costs less, but still a copy of its lines and a question to the cluster. Nine lists have 502 |
| Refuse when the search ends undecided | Every new request of older lines ends so, under any key, so a backlog could never be saved |
| IDs that do not cover earlier resends | Gateways of 0.3.2 would not know them, and would repeat the lines |

**Fix.** The lines that a try dropped form a piece with its own [receipt](../../ingest/retry-receipts.md). A resend follows that chain, with one question for each earlier resend that kept lines. Receipts outlast the lines, so there is no search and no bound.

**Test.** `TestLinesThatWereMadeUpManyTimesAreNotRepeated` in `write/intake`.
