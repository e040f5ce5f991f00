# Tools for agents

## The problem

A review of 0.3.3 gave an agent the HTTP API. A plain search returned 105 MB, and a count with Loki's parameter name gave a wrong total marked complete.
An agent has a small context, does not read the manual, and acts on whatever looks like an answer.

## Decisions

**A tool is a client of the HTTP API.** One function, `Reader`, makes a read. On standard input it is the Go client, with its failover. In a gateway it is a request to the gateway's own guarded handler, with the caller's headers and address, through a pipe.
Calling `search.Service.Run` directly would have saved decoding JSON, but would have needed a second way in for roles, audit and fair shares, and the terminal could not have shared it.

**No sessions.** The SDK's stateless mode lets a load balancer send any request anywhere. Its handlers' contexts are detached from the request for protocols before 2026-07-28, so a read takes the HTTP request's context instead. That also ends it when its token is revoked.
JSON-RPC batches are refused, since one request could hold thousands of results of 1 MiB.

**The data is sent twice.** The protocol advises the same JSON as text and as structured content, and a client may show its model either. Sending only the verdict as structured content would double what fits, but a client that prefers it would show no lines.
So a budget of 32 KiB carries about 14 KiB of JSON. One format also settles forgery: logged text never leaves a JSON string.

**A page that does not fit is read again.** The API's cursor stands after a page's last line, so cutting the page would skip lines. These were weighed, and only the last was built:

| Option | Against it |
|---|---|
| Make a cursor at the last line shown | It copies the cursor's format, and its rules for missed shards, out of the core |
| Go on by time, and drop what was shown | Any number of lines can share a timestamp |
| Ask again for as many lines as fit | A second read, and a second audit line |

A gateway counts a read's time from when its bytes arrived, so the second read would be refused as late. `IsRepeat` starts it afresh.
A context needs no second read, since it has the ID of the first line that it left out, and that is a place to go on from.

**A shortened value makes a result `truncated`,** even if every line is there. The verdict says which kind of cut it was.

## Cost

Medians of 5, on a crowded machine: three nodes with 149,000 generated lines, over loopback. The reply's size is in brackets.

| Read | HTTP API | Tool, 32 KiB | Tool, 1 MiB |
|---|---|---|---|
| search, newest 20 | 2 ms (8 kB) | 3 ms | 3 ms |
| search, newest 100,000 | 233 ms (32 MB) | 8 ms | 99 ms |
| count by service | 1 ms | 2 ms | 2 ms |
| count by trace | 55 ms (390 kB) | 60 ms | 112 ms |
| stats by service | 2 ms | 3 ms | 3 ms |
| stats by host, each second | 1,303 ms (12 MB) | 1,699 ms | 1,915 ms |
| patterns of one service | 6 ms | 6 ms | 7 ms |
| fields' names | 2 ms | 3 ms | 3 ms |
| 10,000 values of a field | 65 ms (390 kB) | 73 ms | 154 ms |
| context of 21 lines | 2 ms | 4 ms | 4 ms |
| context of 10,001 lines | 37 ms (3 MB) | 199 ms | 285 ms |

`BenchmarkTools` has no cluster, and includes the SDK's client. With 20 lines of 1 MiB, a call takes 0.2 to 1.1 s.
A table is scanned to its end even once the budget is full, because its summary comes last. That costs about 30 ms a megabyte, which is small beside a model's own time, so it was left.
The SDK adds 3 MB to a program of 72 MB, before stripping.
