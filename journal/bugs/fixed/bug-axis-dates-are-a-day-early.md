# After the clocks go back, a chart labels each day with the day before

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** In New York, from 26 October to 7 November, the axis read `10-31 11-01 11-01 11-02`. A spike on the 4th stood over `11-03`.

**Cause.** All ticks used the offset at the start of the range. The later ones fell at 23:00, and only their dates were printed.

**Fix.** A date stands at the first moment of its own day.

**Cost.** None.

**Test.** `TestAnAxisDatesEachDayWhereItBegins` in `web/times_test.go`.
