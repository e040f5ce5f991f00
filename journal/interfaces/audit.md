# The audit, and how a proxy proves itself

**Decision.** One wrapper around `/api/` writes the audit line, when the request ends. A proxy proves itself with a
token of the scope `proxy`, and only then is its header believed.

## The problem

At b2e3646 a search left no trace unless it was slow or partial, and control logged admin actions with no caller.
Behind a sign-on proxy every engineer had one token and one address, and so one fair share.

## Where the line is written

The options were reasoned about, and only the last was built.

| option | why not |
| --- | --- |
| in each endpoint | the next endpoint forgets. A refused request never reaches one |
| where the slow-search log is written | that runs only once there is a summary. An export that the reader cuts off has none, and is the read that matters most |
| in a wrapper that parses the reply | it reads every byte of every answer again |
| **a wrapper that owns an entry, which the layers under it fill in** | chosen. A path that fills in nothing still gets its caller and status |

Lines are counted from the summary. Only the parts of a reply that leave before its summary are scanned, so the
usual answer, which is one write, is never scanned.

An entry costs 6 µs (`BenchmarkEntry`, one run on a busy machine, with the log discarded). The main job's p99 was not measured
again for it. Entries pass through a queue of 1,024, so that a log which stalls does not make an answer miss its deadline.
When the queue is full, requests wait: we would sooner be late than serve a read that leaves no trace.
The line bypasses `--log-level`, and the systemd unit turns off the journal's rate limit, since either would drop
entries silently.

The cost of one line for each request is that a tail is recorded only when it ends, and not at all if the gateway is
killed. A second line at the start would close that gap, and double the log.

## The proof

| option | why not |
| --- | --- |
| a list of trusted addresses | any program on the proxy's machine passes, and so does everything behind one NAT |
| a client certificate | the HTTPS port would ask every browser for one |
| checking the identity provider's JWT | the strongest, but it needs the provider's keys, their rotation, and a setting for each claim |
| **a token with its own scope** | chosen. Every proxy can set a header, and revoking and expiry exist already |

`admin` does not include `proxy`, or an admin could read in anybody's name. A proxy's token with no name is
refused, so a mistake in its configuration shows at once.

One trap: the guard took a bearer token as proof that a request was not from another site, since a browser cannot
add one there. A proxy adds its token to every request that carries the sign-on cookie, so that proof now excludes
proxies' tokens. `TestAuditAndCredentials` checks this through nginx, with the configuration from docs/security.md.

An expiry is inside the signed token (`sl2`), so a gateway checks it with control down. Tokens with none keep the old form.

## Expiring certificates in the log

A gateway logs each sender's certificate that is running out once a day.
