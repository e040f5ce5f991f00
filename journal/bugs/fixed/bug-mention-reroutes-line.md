# A line that mentions another tenant goes to that tenant's dataset

State: fixed

**Found by** comparing the fates of ordinary lines with those in the previous release. It was a regression, and was never released.

**How it showed.** There was a route for each tenant. A record with `"tenant":"a"` and the message `copied tenant=b rows=3` went to the dataset of `b`, if that route came later. Likewise `-service:=pay`, after `service:=pay`, took a line of `pay` that said `called service=db ms=3`. Those who may read the other dataset could then read the line.

**Cause.** A route [applies if either value of a field matches](../../ingest/rules-fail-safe.md), and the last route wins. So the order of the routes chose between the sender's value and a mention in the text.

**Fix.** Once a route has taken a line by a field's first value, and would not have by the second, later routes do not try that second value.

**Options that were not taken.** If every route by first values beat every route by a second value, an opening `*` would keep a second value from ever routing a line. If routes tried only first values, a line would leave a protected dataset as soon as a header or a label displaced the value by which it is routed.

**Limit.** A line whose first value has no route of its own still follows the route of a value that it mentions in a pair.

**Test.** `TestARouteByTheSendersValueBeatsOneByTheSecondValue` in `internal/model/rules`.
