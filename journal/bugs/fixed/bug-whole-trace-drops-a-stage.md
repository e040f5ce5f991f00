# "Whole trace" drops the query's stage if the clicked line also stores the field

State: fixed

**Found by** an independent tester of the whole system.

**How it showed.** One service stored `trace_id`, another had it only in its text, and the query extracted it. From a line of the first, "Whole trace" and "Lines around" gave 2 of the 5 lines, and said Complete.
From a line of the second, they gave all 5.

**Cause.** `queryForAll` in `web/assets/lines/actions.js` dropped the stages when the clicked line's stored value equalled the one on show. That says nothing about the other lines. 42ca579 left this case.

**Fix.** The stages stay whenever they may make the field. For a stored value of ASCII letters, digits, `_` and `-`, the query starts with that text, so that the stages do not read every line of the range.
A stored `host` or `service` still needs no stage: with `| logfmt`, a neighbour that says `host=db` would otherwise drop out of its own host's lines.

**What failed.** The first fix tested only the field as the stages left it. An independent tester showed that it then dropped lines which store the ID and say `trace_id=B2`, or `trace_id=A1,`, in their text.
The query now copies the stored field first, as `stored_trace_id`, and takes a line if either matches.

**Wrong guess.** The first plan kept the stages only if they also made the field from the clicked line's text. That misses the usual case, in which one service stores the ID and does not print it.

**Cost.** Such a search is a substring search and a stage, where it was one exact filter. It was not timed. A line whose JSON text spells the ID's ASCII letters as `\u` escapes is not found, as before.

**Test.** `TestWholeTraceKeepsAStageThatOtherLinesNeed` in `web`, with the tag `external`. `page_test.go` expected the bare filter after `| logfmt`, and now expects the new query.
