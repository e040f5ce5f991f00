# The stages after `stats` heed neither the deadline nor a client that has left

State: fixed

**Found by** an independent test of statistics at their limits.

**How it showed.** A costly expression in a `where` after `stats` took 15 s of a timeout of 2 s, and went on once the client had gone.

**Cause.** Each row counted as a fixed amount of work, whatever the stages did with it. Rows that followed a `top` or a `compare` counted as none, and nothing looked at the context.

**Fix.** A table stage cannot be started without a meter, as a match on a node has. All rows go through one function that catches its stop. The gateway looks at the context whenever it looks at the clock.

**Cost.** A few additions for each row and stage.

**Test.** `TestTableStagesStopWhenTheClientLeaves` in `read/search`.
