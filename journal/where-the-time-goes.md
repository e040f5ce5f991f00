# Where the time goes on 600 machines

## The questions

One machine can hold 600 shards, but not 3.6 million lines in each, and its nodes share cores and a loopback. So only the full fleet can answer these:

1. How far is a job from the least time that these machines could need?
2. When have half of the shards answered, 90%, and the last? What were the first 90% doing, and why was the last one last?
3. How many jobs a second does the fleet serve, with every zone up and with one down, and what stops it?

A rehearsal on nine machines tests the scripts first.
