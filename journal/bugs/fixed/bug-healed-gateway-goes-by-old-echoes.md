# A gateway went on refusing reads for 250 ms after a cut

State: fixed

**Found by** an audit of tests that had been loosened.

**How it showed.** Its test had been given 300 ms in place of 100.

**Cause.** It waited for five quick echoes in a row, and counted the late ones from before the cut.

**Fix.** Echoes that ended over 2 s ago do not count. The test has its 100 ms again.

**Test.** `TestAGatewayThatIsOutRefusesOnlyWhileThatHelps`.
