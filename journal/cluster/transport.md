# The transport between members

**Decision.** Members talk over our own framed protocol, with one connection for each kind of traffic.

## The problem

Every search is a request to each of 600 nodes, and its histogram is another.
Whatever a request costs before it touches a line is paid 1,200 times a search.
Earlier measurements on a 32-core machine put a fan-out at 19 ms and 430 CPU-ms
with a gRPC stream for each request, 12 ms and 320 CPU-ms with long-lived gRPC
streams, and 6 ms and 120 CPU-ms with plain frames. We took plain frames on that
evidence and did not rebuild the gRPC variants. The open question was where the
remaining 120 CPU-ms go, since 200 µs is a lot for one read and one write.

## What we tried

`BenchmarkFanOut` in `internal/rpc/wire` sends 200 bytes to each of 600 idle
processes (`GOMAXPROCS=2`) and waits for the echoes. The transport is eb763b8 and
the benchmark 7b30fce. Each variant is the one-line change named below. Three
alternating runs of 150 fan-outs, on 32 cores of an AMD EPYC under KVM:

| variant | median ms | caller CPU-ms | servers CPU-ms |
| --- | --- | --- | --- |
| `Syscall`; the reply goes through a writer goroutine (`Send`) | 4.5 to 4.8 | 29 to 31 | 88 to 92 |
| `Syscall`; the reader writes the reply (`SendNow`) | 4.0 to 4.3 | 30 to 32 | 68 to 72 |
| **`RawSyscall`; the reader writes the reply** | **3.1 to 3.4** | 29 to 31 | **34 to 35** |
| the same, and the caller also writes from its own goroutine | 15 to 16 | 42 to 45 | 39 to 42 |

Most of a server's cost was waking threads. An ordinary system call tells Go's
scheduler, which wakes the runtime's monitor thread; a hand-off to a writer
goroutine wakes another. A node that gets 100 requests a second is asleep before
nearly every one. The sockets are non-blocking, so neither wake-up is needed.

## What we got wrong

We expected writing in place to be cheaper for the caller too. It is five times
slower and costs half as much again: on loopback a write also pays for waking
its receiver, about 25 µs, and 600 of those in a row are 15 ms. So both ways of
sending stay. Gateways use `Send`, which spreads the writes over cores and joins
those of concurrent searches. Nodes reply with `SendNow`.

## Other choices

- **TLS cannot resume half a write.** `SendNow` must not block, so the socket
  below TLS keeps what the kernel refuses, and the writer goroutine finishes it.
- **A full queue closes the connection.** Returning an error and carrying on
  would leave a gap, and every protocol would need to detect gaps. Now each
  needs only to handle a closed connection, which it must anyway.
- **No generated code.** A message lists its fields once, in a method that both
  writes and reads them through `protowire`. Generated types would have had to be
  copied to and from `line.Key` and `line.Batch` on the hottest paths.
- **Each frame has a CRC.** TCP's 16-bit checksum is weak for terabytes a day,
  and loopback clusters have no TLS to cover it.
