package stamp

import (
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"
)

// This file reads the rarer spellings: p.m., Europe/Paris, cet and WIB.

// dottedHalf returns the length of the "p.m." or "p. m." that text starts with, or 0. The caller checks the first letter.
func (r *reader) dottedHalf(text string) int {
	rest, dotted := strings.CutPrefix(text[1:], ".")
	for _, space := range [...]string{" ", noBreakSpace, "\u202f"} {
		rest = strings.TrimPrefix(rest, space)
	}
	if !dotted || len(rest) < len("m.") || rest[0]|0x20 != 'm' || rest[1] != '.' {
		return 0
	}
	return len(text) - len(rest) + len("m.")
}

var (
	areas = []string{"Africa", "America", "Antarctica", "Arctic", "Asia", "Atlantic", "Australia", "Canada", "Etc", "Europe", "Indian", "Pacific", "US"}

	// places holds each name that was looked up, with nil for one that is no zone.
	places     = map[string]*time.Location{}
	placesLock sync.RWMutex
)

const (
	maxPlaces     = 4096
	maxPlaceBytes = 40
)

// placeName reads a zone's name such as America/New_York, or returns nil and does not move.
func (r *reader) placeName() *time.Location {
	text := r.s[r.i:min(len(r.s), r.i+maxPlaceBytes)]
	n := 0
	for n < len(text) && (isLetter(text[n]) || isDigit(text[n]) || strings.IndexByte("/_+-", text[n]) >= 0) {
		n++
	}
	area, _, divided := strings.Cut(text[:n], "/")
	if !divided || !slices.Contains(areas, area) || continuesName(r.s[r.i+n:]) || !r.whole && (startsProse(r.s[r.i+n:]) || strings.HasPrefix(r.s[r.i+n:], ":")) {
		return nil
	}
	place := loadPlace(text[:n])
	if place != nil {
		r.i += n
	}
	return place
}

// startsProse reports whether a word in lower case follows.
func startsProse(rest string) bool {
	return len(rest) > 1 && rest[0] == ' ' && (rest[1]-'a' < 26 || rest[1] >= utf8.RuneSelf)
}

func loadPlace(name string) *time.Location {
	placesLock.RLock()
	place, seen := places[name]
	placesLock.RUnlock()
	if seen {
		return place
	}
	name = strings.Clone(name)
	place, _ = time.LoadLocation(name) // nil if there is none
	placesLock.Lock()
	defer placesLock.Unlock()
	if len(places) >= maxPlaces {
		clear(places)
	}
	places[name] = place
	return place
}

// wordZones holds abbreviations that a message may also start with, as in "PKT dropped".
var wordZones = map[string]int{"WAT": 60, "CAT": 120, "EAT": 180, "IDT": 180, "PKT": 300, "WIB": 420, "WITA": 480, "WIT": 540}

// localZones holds the abbreviations that Java and older zone files write for the rest of the world.
var localZones = map[string]int{
	"HDT": -540, "COT": -300, "PET": -300, "BOT": -240, "CLT": -240, "VET": -240, "NST": -210, "ADT": -180, "ART": -180,
	"BRT": -180, "CLST": -180, "UYT": -180, "NDT": -150, "BRST": -120, "MET": 60, "MEZ": 60, "MEST": 120, "MESZ": 120, "TRT": 180,
	"IRST": 210, "AZT": 240, "GET": 240, "GST": 240, "MUT": 240, "SAMT": 240, "AFT": 270, "MVT": 300, "UZT": 300, "YEKT": 300,
	"NPT": 345, "BDT": 360, "OMST": 360, "MMT": 390, "ICT": 420, "KRAT": 420, "NOVT": 420, "BNT": 480, "IRKT": 480, "MYT": 480,
	"PHT": 480, "PGT": 600, "VLAT": 600, "FJT": 720,
}

// certainZone returns the offset of a name that stands where only a zone can: at the end of a time field, or between
// the clock and the year in Java's "Sat Jan 09 17:40:14 BRT 2027". After a line's clock, "GST [18%] applied" is a message.
func certainZone(name string) (minutes int, ok bool) {
	minutes, ok = localZones[name]
	if !ok {
		minutes, ok = wordZones[name]
	}
	return minutes, ok
}

// rareZone recognises one of wordZones, or a zone that is not in capitals. Either may be a word or a host, so in a line
// it must follow a year, and then end the time's brackets or stand before PostgreSQL's "[pid]". For a few, it is enough that no prose follows.
func (r *reader) rareZone() (word string, minutes int, ok bool) {
	var upper [len("CEST")]byte
	rest, n := r.s[r.i:], 0
	for ; n < len(rest) && isLetter(rest[n]); n++ {
		if n == len(upper) {
			return "", 0, false
		}
		upper[n] = rest[n] &^ 0x20
	}
	word, rest = rest[:n], rest[n:]
	if n < len("UTC") || !r.whole && !r.hasYear || rest != "" && isDigit(rest[0]) {
		return "", 0, false
	}
	if !r.whole && word != string(upper[:n]) && (word != strings.ToLower(word) || word == "west" || word == "wet" || word == "est") {
		return "", 0, false // These are words.
	}
	minutes, ok = zoneMinutes[string(upper[:n])]
	if !ok {
		minutes, ok = wordZones[word]
	}
	if !ok || continuesName(rest) && (minutes != 0 || !isDigit(rest[1])) {
		return "", 0, false
	}
	switch string(upper[:n]) {
	case "UTC", "GMT", "CET", "CEST", "EET", "EEST":
		return word, minutes, r.whole || rest == "" || !startsProse(rest) && strings.IndexByte(" \t])\",;|+-", rest[0]) >= 0
	}
	beforePID := word == string(upper[:n]) && len(rest) > len(" [") && rest[:2] == " [" && isDigit(rest[2])
	return word, minutes, r.whole || strings.HasPrefix(rest, "]") || beforePID
}
