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

## A trial: two outages, from the descriptions alone

The agent was a language model, and so is the writer of this section. It had read no source or manual, and had only two complaints and the tools, over 149,000 generated lines with decoys.
It found both causes in full, with the list of tools and 5 calls, of which none failed. It wrote them down before it saw the answers. This is one trial, on logs with only 39 patterns, so real logs will be harder.

| Calls | What they showed |
|---|---|
| 2 of `patterns` with `compare`, one for each complaint | A job's one transaction, whose process held a lock. A node whose clock had been paused, and could not synchronise |
| 1 of `search` | Who started the job, and with what batch size. The policy that blocked NTP |
| 2 of `stats` | That the failures began and ended with those, and that only the one node rejected fresh tokens |

A logged text that posed as a verdict was among the patterns, and was plainly data. The trial never used `count`, `fields` or `context`.

| What slowed or misled it | Now |
|---|---|
| Two long samples took a quarter of a result, and 5 of 29 patterns were left out | If patterns do not all fit, long samples are shortened, and then the last are dropped. The same call lists 29 of 29, up from 23 on a new load. Over the whole range it is 39 of 39, up from 28 |
| It could not tell whether a new pattern was among those | The verdict says when every new one is there |
| "TRUNCATED: Found 28 patterns" meant only that one sample was cut | The verdict adds that none is left out |
| A line of 300 KB was marked `…[+532 bytes]`, since the API had already cut it | Such a mark says "or more" |

A wrong guess: that all new patterns are there if the last one shown is not new. At its `limit`, the API takes new and common patterns in turn. So the verdict says so only if the API left none out.

**Sending the data once was weighed again, and not built.** Either copy may be the only one that a client shows its model, and the limit is on the whole result. A search of lines still carries about 14 KiB.

## Results are search memory

A read gave its memory back when it ended, but its result stayed for up to 30 s. The only bound was how fast a gateway could make results.
A call now holds its items, its buffers and then three times its result against its caller's part of the pool, as the Loki API does. It also keeps no more of a string than could be shown.
Reserving the whole `max_bytes` at the start would refuse earlier, but would charge a count of one number for a megabyte.

These are single runs, or the range of several, with the cluster and the load on the same two cores, and a pool of 320 MiB. The figure is the gateway's peak resident memory.

| Load from one caller | Before | After |
|---|---|---|
| 500 results of 1 MiB in 25 s, which nobody reads | 840 MiB, and rising with each | 322 MiB; 421 are busy |
| 200 calls at once, each over 12 lines of 1 MB | 821 to 861 MiB; 5 to 80 answered | 530 MiB; 8 answered |
| 40 calls at once, for 1 MiB of short lines | 423 and 523 MiB; all answered | 450 and 524 MiB; all answered |
| 400 ordinary calls at once | 139 MiB; all answered | 143 MiB; all answered |

Beside the first load, another caller's 50 searches were all answered. The second shows the cost: a caller who has filled its part may be refused after its read has begun. The third shows that the pool bounds what is kept, and not the garbage of encoding.

## A check with a second client

The protocol's own TypeScript SDK, 1.32.3, was used over both transports, against real processes with credentials. The Python SDK was not available.
It covered pages, roles, a proxy's user and its audit line, a revoked token, a delete between two pages, cold lines with the store there and gone, one and two dead nodes, and dead gateways. No answer was wrong. That check and a reading of the code led to these changes:

- A partial verdict always advised a longer timeout, even for a lost store. It now points to `missing`, where different reasons come first, and a small budget keeps one whole reason in place of five stumps.
- No result said which datasets it covered, so "no line" from a narrow role looked like no line anywhere.
- A value that just failed to fit its result fell back to an eighth of it.
- `order` was described as "asc (the default)", but giving it returns the oldest lines in place of the newest.

## Results that do not fit

Later patterns lose their samples, so that more fit. A page that does not fit is read again with fewer lines, so the audit log has both reads. If the `timeout` leaves no time for that, the page has no `next`.
`/mcp` keeps no sessions. There, a result counts as its caller's search memory until it has been sent, so too many large calls at once are `busy`.
