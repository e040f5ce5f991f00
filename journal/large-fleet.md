# 480 machines of two cores

## The questions

[Thirty machines](thirty-machines.md) now complete 500 jobs a second, and 350 with a zone cut. One machine can hold 600 shards, but not 3.6 million lines in each, nor 1.2 million more a second.
A job waits for the slowest of 200 groups and passes through 20 relays, so no smaller fleet can answer these:

1. Are 99.9% of 50 jobs a second complete, with a p99 of 150 ms? How far is that from a bare fan-out on the same machines?
2. Does that hold within 300 ms from the first second of a zone's cut, its loss of power, a slow gateway, or six slow nodes?
3. How soon is all normal after every node loses power, and does the count then equal the lines acknowledged?
4. How many bytes and second rounds does a job take at full depth, and how many jobs a second can the fleet serve?

No more than 500 machines were available. So the run has 480 nodes, each with the same load, and 600 remain unmeasured.
