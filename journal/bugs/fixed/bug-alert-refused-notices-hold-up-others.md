# Refused notices hold up a rule's others

State: fixed

**Found by** an independent test of alerts.

**How it showed.** A webhook refused 30 services, and three others waited for minutes.

**Cause.** The first error ended a turn, and backed the whole rule off.

**Fix.** Each notice backs off by itself, and the least refused go first. Only no answer, 429, and 502 to 504 delay the rest, by up to 16 s.

**Cost.** Each refused notice is tried every 16 s.

**Test.** `TestARefusedNoticeHoldsUpNoOther` in `internal/read/alerting`.
