# A klog line with one pair had no field

State: fixed

**Found by** a test of the real programs.

**How it showed.** `pod:shop/cart-0` missed `… evict.go:627] "Pod was evicted" pod="shop/cart-0"`.

**Cause.** Two pairs were needed, to tell them from prose.

**Fix.** Behind `FILE.go:LINE] "message"`, one pair is enough. Pairs are no longer read from inside that message, nor is the `<` that starts a value of several lines taken for the value.

**Test.** `TestKubernetesRecordsHaveLevelsAndFields` in `internal/write/intake/normal`.
