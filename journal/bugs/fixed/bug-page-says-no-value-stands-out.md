# "No value stands out" covered values that were not compared

State: fixed

**Found by** an independent test of the page.

**How it showed.** Among 60 hosts, a new one with 1.5% of the lines was not listed, though the page's bound is 0.5%.

**Cause.** It asked for the commonest 50 values.

**Fix.** It asks for as many as can have that share: 200.

**Test.** `TestEveryValueWithEnoughLinesIsCompared` in `web`.
