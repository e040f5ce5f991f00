# Statistics on a name inside an array are empty, with no hint

State: fixed

**Found by** an independent test of stages and statistics.

**How it showed.** `errors.retries:>0` found a line with `"errors":[{"retries":3}]`, but `sum(errors.retries)` was 0, and a subquery on `errors.code` found nothing.

**Cause.** Filters enter arrays, and stages read only whole fields. The hint for an absent field asks with a filter, so it found the name.

**Fix.** `query.ValueOf`, through which every stage reads, enters arrays too. A count sets aside the rows in which a name may lead into one, and reads those as it does rare fields. LogQL's labels stay whole fields, as its selectors see them.

**Cost.** A count by a dotted name looks for such arrays in each segment that has a field before one of its dots.

**Test.** `TestStagesReadTheElementsThatHaveAName` in `read/search`.

**Not chosen.** A repeated key keeps only distinct values. Elements keep their repeats, or two of 3 would sum to 3 in silence. As an array they are left out, with a hint.
