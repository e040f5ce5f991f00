# Arrival by the nodes' clocks, and asking before deleting

**Decision.** A gateway dates new lines by the clock that it already used for relative ranges: its own if that is within
2 s of most nodes', and otherwise theirs. A backup's start comes from the same clock. Every new or shorter retention
must be confirmed, and the refusal counts the lines that would go. Backups with a gap between them are refused.

## The problem

At b2e3646 arrival was the gateway's wall clock, raised to the map's `Present`. That is 0 until a retention is set.
An independent check saved lines through a gateway 30 days behind: `backup --since 25h` skipped them, and `admin
retention 14d` deleted them without asking, since it assumed that nothing could arrive before the cluster's creation.
A restore breaks that assumption too.

## Options

Only the chosen ones were built.

| Where arrival comes from | Verdict |
| --- | --- |
| `Present`, advanced even while retention is off | a new map every minute for ever, too coarse for a line's time, and still while control is down |
| each replica's own clock | copies differ by a machine's error, and one wrong node deletes early and then answers without the lines |
| the controller's heartbeat replies | ingest would depend on control |
| **the gateway's reading of the nodes' clocks** | chosen: it exists, and needs only the nodes that a write needs |

A search refuses to guess when the machines that are up disagree. Ingest cannot, or one dead node beside one wrong clock
would stop a new gateway for good. After 1 s it takes the median of their clocks and its own, which needs two wrong to be wrong.

To ask only when something would go, control would need the earliest arrival in the cluster, from nodes that may be
down, and the answer could change before the operator's next command. Asking always is simpler, and is safe when the count is
unknown. The count is a courtesy. Segments record only their latest arrival, so each replica adds up those wholly before the
horizon, and reads at most 65,536 batch headers of the rest. Past that the message says "at least".

## Gaps between backups

A line is dated when a gateway takes it, and can be saved a minute later. So two backups that only just touch can both lack
it. Making `--since` reach back a further minute would close that, but `--since 5s` would no longer mean what it says.
Instead `restore` refuses a true gap, and mentions an overlap of under 65 s.

## Retention in detail

Every acknowledgement keeps its lines for a whole retention, so a request that is sent again may lengthen their life. A retry within the *grace*
costs nothing. That is a sixteenth of the retention, and at most an hour, and the horizon trails by as much more. A later resend
[takes room again](../storage/batch-index.md) until its first copy expires, and its lines still show once.
A retry that took no room leaves the stored arrival as it is, and while no retention is set, none takes any. So a first retention counts from a request's first arrival,
and a cut to under 16 hours can count from up to an hour before a retry. The command's count of what it would delete includes such lines.

Between settings the horizon only advances, and at most 1.25 times as fast as real time. It stands still while
control is down or [recovering](../../docs/operations.md#after-control-has-lost-its-data), or most nodes are silent. It trails the earlier of the controller's clock and the median of the nodes' machines',
and lines age only by time that the controller or most nodes saw pass on their monotonic clocks. So no jump of the clocks deletes anything early.

| after | the horizon starts to catch up |
| --- | --- |
| an outage of control, through which most nodes ran | at once |
| a time with the whole cluster off, or a jump of every clock | one retention later, or at most two, by the longest of any dataset. Until then, lines are kept longer by that time |
