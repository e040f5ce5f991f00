# LogQL's `logfmt` with names found nothing in shipped lines

State: fixed

**Found by** an independent test of LogQL.

**How it showed.** `ship` sent `level=error msg="card declined" status=500`. `| logfmt status | status>=500` was empty, though a bare `logfmt` and `json status` found the line. Nor did any `logfmt` give `msg`.

**Cause.** A parser that names a label drops what ingest has read, and reads the text anew. But the text of such a line is not known, and its message has no pairs left. Only `json` let the fields stand in.

**Fix.** `logfmt` lets them stand in too, while the line's text is unknown and no stage has rewritten it. The message stands for `msg`, `message` or `log` unless it starts with a pair. Nodes before 0.3.3 answer as they did.

**Cost.** A plain line's message stands for `msg` too, as it does after `json`, since nothing tells the two apart. So `| logfmt | msg=""` no longer finds plain lines that came by another protocol.

**What failed.** At first a field won over a pair in the message. An independent test found that an OTLP body `status=500` then gave its attribute `status=ok`. Nothing tells an envelope's field from a pair that ingest took out, so the message wins, as it always did.

**Rejected.** Sending the message's keys in the plan, as for `json`, would need a new cluster version. The node has the query's labels already.

**Test.** `TestLogfmtFindsThePairsThatIngestTookOut` in `internal/read/loki`.
