# A rule's labels are part of its alerts, and each Alertmanager is a receiver of its own

**Problem.** A user could give no severity or team to a rule, and could name only one member of an Alertmanager pair. Nothing here was timed: it is not on the critical path.

## Labels

Alertmanager knows an alert by all its labels. Adding the rule's labels only as a notice is sent would be least code, but after an edit nothing would remember the old ones, and the old alert would stay open.
So they are stored in each alert, and are in its fingerprint. They count towards a rule's 512 KiB. Annotations identify nothing, and are added when a notice is sent.

That alone resolves the old alert at the next complete run. But the new one would wait out `for` again, so an ongoing outage would look mended, and a rule that cannot run would keep the old labels.
`State.relabel` therefore ends each alert and carries it on under the new labels in one step. If the query changes in the same edit, it only ends them: the old rows may be no rows of the new query, and would page the new team falsely.

A label that is named as a `by` field is refused. If it won, rows would merge. If it lost, a row without the field would collide with one that has the label's value.

Rules are compared with `==` in many places, so their labels are kept as one sorted JSON string, and not as a map.

## Several Alertmanagers

Sending to all members as one receiver has two forms. If any 2xx counts, a member that was down misses a resolution. If all must answer, a dead member holds up later notices.
So each member has its own queue, retries and `Told`, as the webhook does, and the simulation of overlapping faults checks all four receivers. The arrays have a fixed size, which sets the limit of three.
The cost: while a member is down, resolved alerts are kept for it, up to the limit, and it hears their history when it returns.

## Tokens

Only the member that is shown a token knows that it is in use. It remembers that in memory for a day, and heartbeats carry it to `status`. A restart forgets a token until its next use, so a weekly job may get little warning.
