# The test of queries fails by chance on a network with two stars

State: fixed

**Found by** repeated runs of the tests, on a fresh seed.

**How it showed.** `TestTermsAgreeWithThePlainMatcher` failed on `a:"2."**` against `::ffff:10.1.2.5`. Three later runs failed too, but only because they replayed the saved failure.

**Cause.** The test's plain matcher was wrong. A network is "one to three octets and stars", and the product read it so. The plain matcher knew only a single star, and took the rest for text.

**Fix.** The plain matcher follows the documented rule. The test's seeds, sizes and demands are unchanged.

**Cost.** None.

**Test.** `TestANetworkMayHaveSeveralStars` in `internal/model/query`.
