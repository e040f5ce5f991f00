# The web page

**Decision.** The web page is plain JavaScript that the gateway serves from its own binary.

## The problem

The page must come with `go install`, show hostile text safely, stay smooth at 100,000 lines, and never let a part pass for the whole.
The other options below were judged and not built.

## Decisions

| Choice | Other option | Why |
| --- | --- | --- |
| plain ES modules, typed with JSDoc (decdd52) | a framework and a bundle | `go install` runs no build, so a bundle would have to be committed. The gateway lists every module for preloading, which spares a round trip for each level of imports |
| text becomes text nodes, and the policy requires Trusted Types while allowing none | escaping in templates | the browser then refuses any string as markup, so no single slip is enough |
| rows of one height, built only when in view | wrapped rows | a row's place is a multiplication, so the work of a frame does not depend on the list's length ([figures](#speed-in-a-browser)). The price is that a long line is cut until it is opened |
| the gateway parses queries, and returns what to highlight | a second parser in JavaScript | the language is written once, and errors have the same places everywhere |
| the chart is its own count | drawing the loaded lines | those are the newest 500, and would suggest earlier silence |

## What using it found

The browser tests passed with each of these in place. They came from working through the demo's outage, and from screenshots at 600 shards
with two nodes paused.

| Fault | Change |
| --- | --- |
| from an error to its order took copying and pasting | IDs in the open line are links (da9260c) |
| the open line's panel cut off a trace's messages | following a trace closes it (da9260c) |
| underscores were invisible in the query box, in DejaVu Sans Mono | a larger font (da9260c) did nothing. Taking away the input's fixed height did (36266ef) |
| 75 shard numbers pushed the reason out of sight on a phone, and filled the cluster's table with equal rows | lists stop at six, and equal rows are one (36266ef) |
| with a shard missing, the chart waited out its 10 s deadline | it counts again with the search's deadline (c7a6bbe), in a live tail too (36266ef) |

## Speed in a browser

These figures are from commit 4ed6b19 or shortly before.

```sh
go test -tags external ./web -run '^$' -bench Page -benchtime 7x
```

That drives headless Chromium with no GPU, at 1600 by 900, against `up --demo --nodes 12`. Each figure is the median
of 7 rounds, in milliseconds. It ran on 14 cores of a 32-core AMD EPYC with a load average
of 25 to 30, which inflates every wait. A frame of 17 ms is the browser's full rate, 60 a second.

| | 500 lines | 100,000 lines |
| --- | --- | --- |
| from the key to the first rows | 86 | 96 |
| to the verdict | 86 | 583 |
| the longest frame meanwhile | 45 | 83 |
| a frame while scrolling a whole screen in each: median, longest | 17, 33 | 17, 50 |
