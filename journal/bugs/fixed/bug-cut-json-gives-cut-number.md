# JSON that is cut inside a number gives a field with the wrong number

State: fixed

**Found by** an independent tester of the connectors, before the fault was released.

**How it showed.** The message `{"order":"88-4123","amount":12`, cut from 125000, got the field `amount=12`, which filters and sums then used.

**Cause.** A cut string does not parse, and was left out. A cut number does parse.

**Fix.** A number that ends at the fault is left out too. The message keeps it.

**Cost.** None.

**Test.** `TestANumberThatMayBeCutIsNoField` in `internal/write/intake/normal`.
