# The page answers another question than the one that was clicked

State: fixed

**Found by** a test of the page in Chromium, as a new user, at 7ca0bd1d.

| how it showed | cause | fix |
| --- | --- | --- |
| A row of 3 opened 8 lines, with no note. A warning about other lines went after 6 s | Nothing compared the lines with the number | [A click takes its number along](../../interfaces/page-clicks.md) |
| Live lacked lines, or warned falsely | It guessed arrivals from timestamps | [The tail rewinds](../../interfaces/live-rewinds.md) |
| Lines around and Whole trace showed one line of three | Every request took the chosen dataset | They, and a click on an ID, cover every dataset |
| After the loss of a role, Lines around was "Complete", with no lines | A read leaves out what its caller may not read | If the line itself is absent, the page asks for it by its dataset's name, which is refused |
| An order's link gave 90 of 3,909 lines | It kept the zoomed range | It searches all time, and fits the range to the matches. So does the button beside a field that holds an ID. Beside another field, its label names the range |
| A saved search lost its comparison of patterns, its sort, its columns and an automatic step | They were not saved | They are, from cluster version 6 on |
| A rule made on "Last hour" covered 5 minutes | The form had a constant | It takes the time that each number on show covers: the step, or else the range |
| With the archive out of reach, no lines were said to be in it | An unknown number was 0 | The page says that it is not known |

**What was rejected.** `/api/v1/context` could refuse a line that it does not find. But it cannot tell a forbidden line from an expired one without reading the forbidden dataset, and the neighbours of an expired line are a right answer.

**Smaller faults, fixed with these.** New rule offered roles that were lost, since its button outlived the listing that it was drawn for. A click beside its form discarded the text. A value that stands out did not open its lines. A slow cold scan read like an outage. One date as From and To gave an empty range. A link to a tail's line could leave the line out of its range. A CSV did not mark a part of a step. A failed tail offered Pause. Two tables ran off a phone's screen.

**Test.** `scope_test.go`, `discrepancy_test.go`, `live_test.go` and `rough_edges_test.go` in `web`.
