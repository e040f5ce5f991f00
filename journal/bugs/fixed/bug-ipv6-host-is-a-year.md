# Syslog from the host `2001:db8::17` is stored in the year 2001

State: fixed

**Found by** an independent tester of the clients and connectors.

**How it showed.** `Jan  7 09:44:07 2001:db8::17 app[1]: disk failed` was stored in 2001, by RELP and by `ship`, so a complete search of the last 30 minutes lacked it.

**Cause.** A year may follow the clock, and a colon may follow the year. It is the mistake of [the host named `pm-web1`](bug-host-named-pm.md).

**Fix.** 2001, 2002 and 2003 are no year if the word that they start parses as an address. No other year starts an allocated one.

**What failed.** The first fix looked only at the character after the colon. An independent tester of it found that `2025:ERROR:disk full` lost its year, and that
`2027:Backup` became a host. The second parsed the word for any year, with its last colons trimmed. Another tester found that it missed `2001:db8:1::`, and took `2025::Add` for an address.

**What it missed.** A word that is [almost an address](bug-address-with-a-port-is-a-year.md).

**Cost.** None.

**Test.** `TestMessages` in `internal/write/intake/syslog`, and `TestAYearMayComeBeforeAColon` in `internal/write/intake/stamp`.
