package stamp

import (
	"cmp"
	"testing"
	"time"
)

func TestTheLineBeforeSettlesATime(t *testing.T) {
	clock := paris(t)
	for _, step := range [][2]string{
		{"2026-10-25 02:50:00", "2026-10-25T00:50:00Z"},
		{"2026-10-25 02:49:30", "2026-10-25T00:49:30Z"}, // A little disorder is not the second pass.
		{"2026-10-25 02:01:00", "2026-10-25T01:01:00Z"},
		{"2026-10-25 02:59:59", "2026-10-25T01:59:59Z"},
		{"2026-10-25 03:00:00", "2026-10-25T02:00:00Z"},
		{"10/31/2026 12:00:00", "2026-10-31T11:00:00Z"},
		{"11/01/2026 12:00:00", "2026-11-01T11:00:00Z"},
		{"2027-03-28 03:30:00", "2027-03-28T01:30:00Z"},
	} {
		got, ok := clock.Parse(step[0])
		if !ok || format(got.Nanos) != step[1] {
			t.Fatalf("%q: got %s (%t), want %s", step[0], format(got.Nanos), ok, step[1])
		}
		clock.Previous, clock.Order = got.Nanos, cmp.Or(got.Order, clock.Order)
	}
}

func TestAnAmbiguousDateIsNotGuessed(t *testing.T) {
	const date = "07/08/2027 12:00:00"
	if got, n, ok := (Context{}).Prefix(date + " up"); ok || n != len(date) || !got.Ambiguous {
		t.Errorf("it gave %+v and %d bytes (%t)", got, n, ok)
	}
	clock := Context{Written: time.Date(2027, 8, 8, 0, 0, 0, 0, time.UTC).UnixNano()}
	if got, ok := clock.Parse(date); !ok || format(got.Nanos) != "2027-08-07T12:00:00Z" {
		t.Errorf("written the next day, it gave %s (%t)", format(got.Nanos), ok)
	}
}

func TestLayouts(t *testing.T) {
	clock := Context{Near: time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC).UnixNano()}
	for _, c := range [][3]string{
		{"%y/%m/%d %T", "26/03/17 09:00:00.5 up", "2026-03-17T09:00:00.5Z"},
		{"%m/%d/%Y %I:%M:%S %p %z", "3/4/2026 1:00:00 PM +0100 up", "2026-03-04T12:00:00Z"},
		{"%Y%m%d%H%M%S", "20260317090000 up", "2026-03-17T09:00:00Z"},
		{"%Y年%m月%d日 %H:%M", "2026年3月17日 09:00 up", "2026-03-17T09:00:00Z"},
		{"%b %e %H.%M.%S,%f", "Mar  7 09.00.00,25 up", "2026-03-07T09:00:00.25Z"},
		{"%Y-%j %R", "2026-076 09:00 up", "2026-03-17T09:00:00Z"},
		{"%s", "1773738000 up", "2026-03-17T09:00:00Z"},
	} {
		layout, err := NewLayout(c[0])
		if err != nil {
			t.Fatal(err)
		}
		if got, n, ok := layout.Prefix(clock, c[1]); !ok || format(got.Nanos) != c[2] || c[1][n:] != " up" {
			t.Errorf("%q in %q: got %s (%t), leaving %q", c[1], c[0], format(got.Nanos), ok, c[1][n:])
		}
	}
	for _, bad := range []string{"", "2006-01-02", "yyyy-MM-dd", "%H:%M", "%d/%m %Q", "%d/%m %"} {
		if _, err := NewLayout(bad); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestAnOffsetMayStandApartFromUTC(t *testing.T) {
	for text, want := range map[string]string{"UTC +05:30": "03:30", "GMT +01:00": "08:00", "UTC -08:00": "17:00"} {
		whole, _ := Context{}.Parse("2027-01-05 09:00:00 " + text)
		first, _, _ := Context{}.Prefix("2027-01-05 09:00:00 " + text + " up")
		if want = "2027-01-05T" + want + ":00Z"; format(whole.Nanos) != want || whole.Nanos != first.Nanos || first.NoZone {
			t.Errorf("%s gives %s, and %s before text", text, format(whole.Nanos), format(first.Nanos))
		}
	}
	if got, _ := (Context{}).Parse("2027-01-05 09:00:00 GMT +0100"); format(got.Nanos) != "2027-01-05T08:00:00Z" {
		t.Errorf("a whole value with an offset gives %s", format(got.Nanos))
	}
	for _, text := range []string{"-10 degrees", "+1200 points"} {
		if got, _, _ := (Context{}).Prefix("2027-01-05 09:00:00 UTC " + text); format(got.Nanos) != "2027-01-05T09:00:00Z" {
			t.Errorf("%q was taken for an offset: %s", text, format(got.Nanos))
		}
	}
}

func TestAYearMayComeBeforeAColon(t *testing.T) {
	clock := Context{Near: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()}
	for _, text := range []string{":ERROR:disk full", ":Backup done", ":4711:up", ":: up", "::DEBUG", "::Add user", "::404 gone", ":"} {
		if got, _, _ := clock.Prefix("Tue Mar  4 10:00:00 2025" + text); format(got.Nanos) != "2025-03-04T10:00:00Z" {
			t.Errorf("before %q the time is %s", text, format(got.Nanos))
		}
	}
	for _, text := range []string{":ERROR:disk full", ":Backup done", ": up", "::DEBUG", ":"} {
		if got, _, _ := clock.Prefix("Mar  4 10:00:00 2003" + text); format(got.Nanos) != "2003-03-04T10:00:00Z" {
			t.Errorf("before %q the time is %s", text, format(got.Nanos))
		}
	}
	for _, address := range []string{
		"2001:db8::17 app", "2001:db8::17: up", "2001:db8::17%eth0 app", "2001:db8::10.0.0.1", "2001:db8:0:0:0:0:0:17", "2001:db8:1:: app", "2003:a::: up",
		"2001:db8::17. x", "2001:db8::1:51400 x", "2001:db8:1:2:3:4:5:6:51400 x", "2001:db8::17.51400 x", "2001:db8::17:sshd x", "2001::/32 x", "2001:db8:1/48 x", "2002:c000:204::1abcde",
	} {
		if got, _, _ := clock.Prefix("Mar  4 10:00:00 " + address); format(got.Nanos) != "2027-03-04T10:00:00Z" {
			t.Errorf("before %q the time is %s", address, format(got.Nanos))
		}
	}
}

func TestTheTimeOfSendingSettlesTheRepeatedHour(t *testing.T) {
	paris, err := LoadZone("Europe/Paris")
	if err != nil {
		t.Fatal(err)
	}
	first := time.Date(2026, 10, 25, 0, 30, 0, 0, time.UTC)
	for sent, want := range map[time.Duration]time.Duration{0: 0, 20 * time.Minute: 0, 59 * time.Minute: time.Hour, 80 * time.Minute: time.Hour, 48 * time.Hour: 0} {
		for _, text := range []string{"2026-10-25 02:30:00", "Oct 25 02:30:00"} {
			if got, _ := (Context{Zone: paris, Near: first.Add(sent).UnixNano()}).Parse(text); got.Nanos != first.Add(want).UnixNano() {
				t.Errorf("%s, sent %s after its first pass, gives %s", text, sent, format(got.Nanos))
			}
		}
	}
	if got, _ := (Context{Zone: paris, Near: first.UnixNano()}).Parse("2026-10-25 01:30:00"); got.Nanos != first.Add(-time.Hour).UnixNano() {
		t.Errorf("a time that is shown once gives %s", format(got.Nanos))
	}
}
