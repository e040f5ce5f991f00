# Replies are compressed as zstd or gzip

**Decision.** A gateway compresses the API's replies for clients that accept it, unless they are on its own machine. A page of container lines falls from 650 KB to under 100, for 1 to 2.5 ms.

## The problem

[On thirty machines](../testing/thirty-machines.md), 350 pages a second were 150 MB/s, which was more than one client's link took.

## The options

One page of 500 lines of each shape, and the best of 30 tries. The encoders are at their fastest levels.

| | container, 648 KB | plain, 188 KB | untidy, 256 KB | container: ms to write, to read |
| --- | --- | --- | --- | --- |
| **zstd, with a window of 256 KiB** | 68 | 26 | 67 | 0.96, 0.16 |
| zstd, 1 MiB, which doubles the encoder's memory | 62 | 26 | 67 | 0.87, 0.15 |
| zstd, with no entropy coding | 90 | 35 | 87 | 0.85, 0.16 |
| **gzip,** for clients without zstd | 123 | 34 | 78 | 1.19, 1.35 |
| S2 | 128 | 41 | 97 | 0.29, 0.09 |

S2 is the cheapest, but only our own clients could read it, and it leaves nearly twice the bytes.

A frame for each flush would let a stream hold no encoder between its writes. It was not built: a client that stops after the first frame would see a cut answer.
So the encoders are counted, and past 64 replies or 16 tails a reply goes as it is. The library's own HTTP wrapper has no such bound.

## Over loopback

With `curl`, three nodes and a gateway on three cores, and container lines. Three alternating runs; the client did not decode.

| | a page: KB | its median ms | an export of 235 MB: MB | its seconds |
| --- | --- | --- | --- | --- |
| as it is | 675 | 4.9, 5.3, 4.8 | 235 | 0.65, 0.57, 0.46 |
| zstd | 93 | 8.7, 7.6, 7.5 | 25 | 0.86, 0.89, 0.88 |
| gzip | 139 | 8.4, 7.6, 7.5 | 51 | 0.93, 0.92, 0.95 |

In a running gateway a page thus takes 2.5 ms longer, and not the 1 ms of a warm loop. That is what the saved bytes take on a link of 2 Gbit/s.
Go's and Python's HTTP clients ask for gzip unbidden, so the gateway leaves loopback uncompressed by itself, unless a proxy's header shows that the client is elsewhere.

## Memory

With 100 tails and 53 stalled exports, of which 69 in all were compressed, a gateway's resident memory was 565 MB with zstd and 604 with gzip, against 303 without. That is one run each.
It is about 4 MB a reply, of which the encoder should be 1. The rest was not traced. The collector's headroom is a likely part, and so is reading further ahead, since a socket's buffers hold several times the lines.

## What went wrong

The zstd decoder took a connection that was cut before the first frame for a clean end. The property test found that at once.

The size of a compressed reply can betray its text to someone who can both cause requests and watch the link. But the size of an uncompressed one already tells them whether any query matches.
