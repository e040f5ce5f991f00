# "Whole trace" drops the query's stage if the clicked line also stores the field

State: open

**Found by** an independent tester of the whole system.

**How it showed.** One service stored `trace_id`, another had it only in its text, and the query extracted it. From a line of the first, "Whole trace" and "Lines around" gave 2 of the 5 lines, and said Complete.
From a line of the second, they gave all 5.

**Cause.** `queryForAll` in `web/assets/lines/actions.js` drops the stages when the clicked line's stored value equals the one on show. That says nothing about the other lines. 42ca579 left this case.

**Left to try.** Keep the stages if they also make the field from this line's text. No fix was tried.

**Test.** `TestWholeTraceKeepsAStageThatOtherLinesNeed` in `web`, with the tag `external`. It covers "Whole trace" only.
