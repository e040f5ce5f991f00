# Rules at ingest, and retries that cross a change

**Decision.** Rules run on each chunk between reading and writing. A chunk that may be a retry is also divided by the earlier lists, and the replicas are asked whether they hold those batches. Nodes refuse a gateway whose rules are older than theirs.

## The problem

A retry is stored once because it makes the same batches. Rules decide which lines go in which batch. So after a change of rules, the same IDs would lose lines, and other IDs would repeat them.

## The options

Only the last was built.

| option | outcome |
| --- | --- |
| put each line's fate in the IDs, and do no more | Nothing is lost, but every retry across a change is stored twice |
| keep one batch, with a dataset for each line | A batch has one dataset in every format, and a drop would still change its lines |
| choose the rules by the request's earliest time, as a growth chooses homes | No repeats. But a backlog, or a host with a slow clock, would go by the old rules: card numbers unmasked, and payments in `default` |
| have gateways remember each request's division | It is lost with the gateway, which is when retries happen |
| **ask the replicas** | It rests on what is stored, so it works at any gateway and at any later time |

The question costs a round trip. It is asked only if an earlier list divides the chunk otherwise, and the chunk's latest time is within 15 minutes of that list's end, or before.
A cluster's first rules change every ID, since IDs then take the secret. So for 15 minutes every keyed request asks, and a backfill of earlier dates always does.

**A wrong guess** was that lines which the first try dropped could stay dropped. But the likeliest reason to send a log again is a rule that dropped too much. Those lines now form a chunk of their own, which goes through the same steps. So do those of each dataset that has been removed since.

## A gateway without the rules

Waiting for control at a gateway's start would miss one that was paused or cut off, and would stop ingest while control is down. So each write names its rules' revision, and a node that has a later one refuses it.
`apply` is confirmed once most nodes have the change. The gateway then makes the chunk again, by the same path as a retry, so its sender sees only a delay.
The gateway first waits for every live node's reply. When it went on at the first refusal, a node with the old rules could store the batch just after saying that it had not.
A chunk that is dropped whole makes no write, so at first a stale gateway went on dropping by a rule that had been removed. It now asks two nodes for their revision, which costs less than the write would have.

## Masks

- The file that a waiting RELP connection is read into held raw text. It is now encrypted, with a key that is only in memory.
- `\b\d{16}\b` misses a number after a colour code or JSON's `\n`, which end in a letter. So a text with escapes is also tried with them blanked.
- Fields are read before the masks run, so `password=\S+` at first left the secret in the field `password`. A match now carries over to a field whose name and value stand there in the message.
  The value alone would not do: `password=2` would mask `retries=2`. Nor would reading the masked message again, since nothing says which fields came from it.
- The secret is used whenever there are rules, and not only where a mask hit. An ID is a hash of the whole request, so a clean chunk's ID would give away its neighbour's number.

## Cost

`BenchmarkRules`, in µs a line between the socket and the writer. Each variant ran three times, in turn with the final one, on a busy machine.

| | plain | container |
| --- | --- | --- |
| no rules | 0.55 to 0.60 | 1.2 |
| 20 rules | 1.8 to 2.7 | 5.4 to 7.6 |
| but comparing a field only with the line before, in place of a table of recent texts | the same | 1 to 18% more: a collector's fields change their order |
| but giving each rule all of a line's fields | 10 to 31% more | 2% less to 38% more |

All masks are joined into one automaton, which reads each new text once. At the fleet's rate of container lines the rules take about seven cores among all gateways, and none on the nodes, so they were not tuned further.
