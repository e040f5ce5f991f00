# The page finds no lines for a field that a stage made

State: fixed

**Found by** an independent tester of the clients and connectors.

**How it showed.** After `| extract`, "Every line with this order" and "Whole trace" said "Complete" over no lines, and "Lines around" found no neighbours.

**Cause.** Each asked for the field as if it were stored, as [the terminal once did](bug-context-ignores-stages.md).

**Fix.** If a stage may have made the field, the page fetches the line as it is stored. Unless that has the same value, the new query keeps the stages that make fields, and tests the value in a `where`.

**Cost.** Two small requests, after a query with stages. The new query cannot use the index. `/api/v1/parse` has a new parameter, `making`.

**Test.** `TestPage` in `web`, in a browser.
