package stamp

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func format(nanos int64) string { return time.Unix(0, nanos).UTC().Format(time.RFC3339Nano) }

func paris(t testing.TB) Context {
	zone, err := LoadZone("Europe/Paris")
	if err != nil {
		t.Fatal(err)
	}
	return Context{Zone: zone, Near: time.Date(2027, 1, 1, 0, 0, 30, 0, time.UTC).UnixNano()}
}

func TestSpellings(t *testing.T) {
	clock := paris(t)
	for text, want := range map[string]string{
		"2027-01-05T10:00:00.123456789Z":            "2027-01-05T10:00:00.123456789Z",
		"2027-01-05T10:00:00.1234567891234Z":        "2027-01-05T10:00:00.123456789Z",
		" 2027-01-05t10:00:00z ":                    "2027-01-05T10:00:00Z",
		"2027-01-05 10:00:00,139":                   "2027-01-05T09:00:00.139Z",
		"2027-07-05T10:00":                          "2027-07-05T08:00:00Z",
		"2027/1/5 9:00:00+0530":                     "2027-01-05T03:30:00Z",
		"2027-01-05 10:00:00-08":                    "2027-01-05T18:00:00Z",
		"20270105T100000.5Z":                        "2027-01-05T10:00:00.5Z",
		"2025-08-13 01:45:01.123 PDT":               "2025-08-13T08:45:01.123Z",
		"2027-01-05 10:00:00 IST":                   "2027-01-05T09:00:00Z",
		"2027-01-05 10:00:00.5 -0700 MST m=+0.01":   "2027-01-05T17:00:00.5Z",
		"2027-01-05T10:00:00+01:00[Europe/Paris]":   "2027-01-05T09:00:00Z",
		"2016-12-31T23:59:60Z":                      "2017-01-01T00:00:00Z",
		"1969-12-31T23:59:59.5Z":                    "1969-12-31T23:59:59.5Z",
		"17/May/2015:10:05:03 +0000":                "2015-05-17T10:05:03Z",
		"Tue, 05 Jan 2027 10:00:00 GMT":             "2027-01-05T10:00:00Z",
		"Tue Jan  5 10:00:00 UTC 2027":              "2027-01-05T10:00:00Z",
		"Tue Jan 05 2027 10:00:00 GMT+0200 (Later)": "2027-01-05T08:00:00Z",
		"January 5, 2027 12:30:00 AM":               "2027-01-04T23:30:00Z",
		"January 5, 2027 1:30:00 PM-05:00":          "2027-01-05T18:30:00Z",
		"Dec 31 23:59:58":                           "2026-12-31T22:59:58Z",
		"Jan  1 01:00:40":                           "2027-01-01T00:00:40Z",
		"Feb 29 01:00:00":                           "2028-02-29T00:00:00Z",
		"1799143200":                                "2027-01-05T10:00:00Z",
		"1799143200.123456789":                      "2027-01-05T10:00:00.123456789Z",
		"1799143200123":                             "2027-01-05T10:00:00.123Z",
		"1799143200123.456":                         "2027-01-05T10:00:00.123456Z",
		"1799143200123456":                          "2027-01-05T10:00:00.123456Z",
		"1799143200123456789":                       "2027-01-05T10:00:00.123456789Z",
		"1.7991432001234567e9":                      "2027-01-05T10:00:00.1234567Z",
		"1.7991432E+12":                             "2027-01-05T10:00:00Z",
		"3/17/2026 2:07:27 PM-0600":                 "2026-03-17T20:07:27Z",
		"17/03/2026 9:00:00 pm":                     "2026-03-17T20:00:00Z",
		"03/17/26 09:00:00":                         "2026-03-17T08:00:00Z",
		"05/05/2026 09:00:00Z":                      "2026-05-05T09:00:00Z",
		"01.02.2026 09:00:00":                       "2026-02-01T08:00:00Z",
		"17-Mar-26 09:00:00":                        "2026-03-17T08:00:00Z",
		"2026-03-17 11:00:00 UTC+2":                 "2026-03-17T09:00:00Z",
		"2026-03-17 11:00:00 GMT-5:30":              "2026-03-17T16:30:00Z",
		"2026-03-17\t09:00:01":                      "2026-03-17T08:00:01Z",
		"2026-03-17-09.00.01.5":                     "2026-03-17T08:00:01.5Z",
		"20260317 09:00:01:250":                     "2026-03-17T08:00:01.25Z",
		"2026 Apr  1 10:00:00 UTC":                  "2026-04-01T10:00:00Z",
		"Sept 1, 2026, 3:00:00\u202fPM":             "2026-09-01T13:00:00Z",
		"999999999":                                 "2001-09-09T01:46:39Z",
	} {
		if got, ok := clock.Parse(text); !ok || format(got.Nanos) != want {
			t.Errorf("%q: got %s (%t), want %s", text, format(got.Nanos), ok, want)
		}
	}
}

func TestUnusable(t *testing.T) {
	for _, text := range []string{
		"", "soon", "2027-01-05", "2027-02-30T10:00:00Z", "2027-13-01T10:00:00Z", "2027-01-05T24:00:00Z",
		"0001-01-01T00:00:00Z", "9999-12-31T23:59:59Z", "2027-01-05T10:00:00 and more", "2027-01-05T10:00:00+25:00",
		"1970-01-01T00:00:00Z", "1970-01-01 00:00:05", "1969-12-31T19:00:00-05:00", "26/03/17 09:00:00", "01/02/2027 10:00:00", "0", "0.023", "12", "-1799143200", "20270105100000", "9223372036854775807", "1e99", "1799143200x",
	} {
		if got, ok := paris(t).Parse(text); ok {
			t.Errorf("%q was read as %s", text, format(got.Nanos))
		}
	}
	if _, ok := (Context{}).Parse("Jan  5 10:00:00"); ok {
		t.Error("a year was guessed with nothing to go by")
	}
}

func TestPrefixLeavesTheMessage(t *testing.T) {
	for text, rest := range map[string]string{
		"2027-01-05 10:00:00 INFO up":         " INFO up",
		"2027-01-05 10:00:00 -1234 is odd":    " -1234 is odd",
		"2027-01-05 10:00:00 +0100 INFO":      " INFO",
		"2027-01-05 10:00:00 ESTIMATE":        " ESTIMATE",
		"Jan  5 10:00:00 2001 app: hosted":    " app: hosted",
		"Jan  5 10:00:00 4001 app: hosted":    " 4001 app: hosted",
		"Apr 01 2026 10:00:00: %ASA-6":        ": %ASA-6",
		"Apr  1 10:00:00.336 UTC: %LINK":      ": %LINK",
		"Apr  1 10:00:00 EST sshd: hosted":    " EST sshd: hosted",
		"2027-01-05 10:00:00,192.0.2.7,GET":   ",192.0.2.7,GET",
		"2027-01-05 10:00:00,42,GET":          ",42,GET",
		"Tue Jan 05 10:00:00.1 2027] [error]": "] [error]",
	} {
		if _, n, ok := paris(t).Prefix(text); !ok || text[n:] != rest {
			t.Errorf("%q: left %q (%t), want %q", text, text[n:], ok, rest)
		}
	}
}

func TestLoadZone(t *testing.T) {
	for name, valid := range map[string]bool{"UTC": true, "-05:00": true, " 01:00": true, "Local": false, "Mars/Base": false, "../x": false} {
		if _, err := LoadZone(name); (err == nil) != valid {
			t.Errorf("%q: %v", name, err)
		}
	}
}

func TestAgreesWithTheStandardLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zone := time.FixedZone("", 60*rapid.IntRange(-14*60, 14*60).Draw(t, "offset"))
		want := time.Unix(0, rapid.Int64Range(-9e18, 9e18).Draw(t, "nanos")).In(zone)
		layout := rapid.SampledFrom([]string{time.RFC3339Nano, "02/Jan/2006:15:04:05.999999999 -0700", "Mon Jan _2 15:04:05.999999999 -0700 2006"}).Draw(t, "layout")
		if day := want.Format(time.DateOnly); day == "1970-01-01" || Unset(want.UnixNano()) {
			t.Skip("the first day of 1970 is no time")
		}
		if got, ok := (Context{}).Parse(want.Format(layout)); !ok || got.Nanos != want.UnixNano() {
			t.Fatalf("%s was read as %s (%t)", want.Format(layout), format(got.Nanos), ok)
		}
	})
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{"2027-01-05T10:00:00.5+01:00", "Tue Jan  5 10:00:00 PM CET 2027", "17/May/2015:10:05:03 +0000", "1.8e9", "0105 10:00:00"} {
		f.Add(seed)
	}
	clock := paris(f)
	f.Fuzz(func(t *testing.T, text string) {
		clock.Klog(text)
		if _, n, ok := clock.Prefix(text); ok && n > len(text) {
			t.Fatalf("read %d bytes of %q", n, text)
		}
		got, ok := clock.Parse(text)
		want, err := time.Parse(time.RFC3339Nano, text)
		if err == nil && ok && got.Nanos != want.UnixNano() {
			t.Fatalf("%q was read as %s", text, format(got.Nanos))
		}
	})
}
