# A pino record with two of Python's names gets the next level up

State: fixed

**Found by** an independent test of [the fix for Python's levels](bug-python-record-on-pino-scale.md).

**How it shows.** `{"level":50,"pid":1,"pathname":"/cart","processName":"web","msg":…}` is stored as `fatal`. `level_original` keeps the 50. pino's default `pid` and `hostname` together prevent it.

**Cause.** Any two of Python's names choose its scale, and `pathname` is also a part of a URL.

**What failed.** `pathname` was made to count only if it ends in `.py`. A batch's ID covers what the rules did with each line, so the level can change it.
Beside a gateway of 0.3.2, under a route for `level:fatal`, a keyed request with one such record was sent to both gateways. All its other lines were stored twice, in either order.

At a new cluster version retries held, but [Python scripts with no suffix lost a level](../../replaced/sixth-reading.md).

**Fix.** A record with `pid` is pino's, since Python's own name for that number is `process`, unless it has something that only Python writes: a name such as `lineno` or `funcName`, a path that ends in `.py`, `MainThread` or `MainProcess`.
The first fix looked only for `lineno` and `funcName`. A test against the previous release showed that it stored a Python record's INFO as `debug`, which rules often drop. No sign is exact: a Python record with `pid`, no `levelname` and none of these signs is read one level too low.

**Test.** `TestAURLsPathIsNoSignOfPython` in `internal/write/intake`.
