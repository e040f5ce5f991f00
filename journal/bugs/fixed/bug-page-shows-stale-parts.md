# Parts of the page outlive what they describe

State: fixed

**Found by** an independent tester of the page.

**How it showed.** An Export menu left open across Back saved the earlier query, and the tooltip and Fan-out stayed too. "Nothing
was exported" stayed after a retry. Fields that were hidden when the answer came stayed on "Counting…". The cluster view froze
while text was selected, Fan-out said "Complete" under "Partial", and Lines around kept another scope's lines.

**Cause.** Each was drawn once, and nothing redrew or closed it when its subject changed.

**Fix.** A new search closes menus, the tooltip and the dialogs about the answer. A new export removes earlier failures. The
fields are counted when their panel gets a width. The cluster view replaces only what changed, Fan-out shows the page that decided
the verdict, and a change of scope empties Lines around.

**Cost.** None.

**Test.** `TestNothingOutlivesItsQuery` and `TestFieldsAreCountedOnceTheyCanBeSeen` in `web/truth_test.go`.
`TestClusterViewStaysTrue`, `TestFanOutExplainsALaterPage` and `TestLinesAroundInTrouble` in `web/scripted_test.go`.
