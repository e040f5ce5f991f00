package stamp

import "testing"

func TestRareSpellings(t *testing.T) {
	for text, want := range map[string]string{
		"17-Mar-2026 09:00:00 America/New_York] x": "13:00",
		"17-Mar-2026 09:00:00 Europe/Berlin] x":    "08:00",
		"2026-07-17 09:00:00 Europe/Berlin INFO":   "07:00",
		"2026-03-17 09:00:00 Etc/GMT+2":            "11:00",
		"2026-03-17 09:00:00.000 WIB [12] ERROR:":  "02:00",
		"2026-03-17 09:00:00.000 PKT [12] ERROR:":  "04:00",
		"2026-03-17 09:00:00 cet ERROR":            "08:00",
		"2026-03-17 09:00:00 pdt] x":               "16:00",
		"2026-03-17 09:00:00 utc+2 ERROR":          "07:00",
		"3/17/2026 9:00:00 p.m. ERROR":             "21:00",
		"17/03/2026 9:00:00 p. m. CET ERROR":       "20:00",
		"2026-03-17 12:00:00 A.M.":                 "00:00",

		"2026-03-17 09:00:00 PKT dropped":            "09:00",
		"2026-03-17 09:00:00 west [12] up":           "09:00",
		"2026-03-17 09:00:00 US/Eastern region sync": "09:00",
		"2026-03-17 09:00:00 Asia/Tokyo: up":         "09:00",
		"2026-03-17 09:00:00 west] up":               "09:00",
		"2026-03-17 09:00:00 Cet ID manque":          "09:00",
		"2026-03-17 09:00:00 cat [12] up":            "09:00",
		"2026-03-17 09:00:00 cet-web1 up":            "09:00",
		"2026-03-17 09:00:00 cet article manque":     "09:00",
		"2026-03-17 09:00:00 cet: up":                "09:00",
		"2026-03-17 09:00:00 Europe/Sales up":        "09:00",
		"2026-03-17 09:00:00 Europe/Berlin.csv up":   "09:00",
		"2026-03-17 09:00:00 p.m.Main up":            "09:00",
		"2026-03-17 09:00:00 a.m.x.Main up":          "09:00",
		"Mar 17 09:00:00 cet app: up":                "09:00",
	} {
		clock := Context{Near: paris(t).Near}
		got, _, ok := clock.Prefix(text)
		if !ok || format(got.Nanos)[11:16] != want {
			t.Errorf("%q: got %s (%t), want %s", text, format(got.Nanos), ok, want)
		}
	}
}

func TestAZoneOfSeveralPlacesIsNotedInALine(t *testing.T) {
	if got, _, ok := (Context{}).Prefix("2026-03-17 09:00:00 CST [12] ERROR:  x"); !ok || !got.UnreadZone {
		t.Errorf("got %+v (%t)", got, ok)
	}
}
