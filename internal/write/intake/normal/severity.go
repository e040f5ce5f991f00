package normal

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/unpack"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// SeverityNumber reads OpenTelemetry's severity: a number, or a name such as
// SEVERITY_NUMBER_WARN2. It returns 0 for anything else.
func SeverityNumber(text string) uint64 {
	if name, ok := strings.CutPrefix(text, "SEVERITY_NUMBER_"); ok {
		return uint64(4 * max(0, slices.Index(bunyanScale, strings.ToLower(strings.TrimRight(name, "234")))))
	}
	number, _ := strconv.ParseUint(text, 10, 8) // out of range, so ignored, if it fails
	return number
}

func otelLevel(number uint64) string {
	if number < 1 || number > 24 {
		return ""
	}
	return bunyanScale[1+(number-1)/4] // OpenTelemetry gives each of the six levels four numbers.
}

func isSeverityNumber(name string) bool {
	return name == "severity_number" || name == "severityNumber" || name == "SeverityNumber"
}

// Level returns the open record's level, in its usual spelling, or "".
//
// A name beats a number, and a number whose scale is known beats a word that is
// no level. Any other value is the level as it is.
func (b *Builder) Level(s *Survey) string {
	if s.at[levelKind] == 0 {
		return ""
	}
	sent := b.serving(s, levelKind)
	if isUsualLevel(sent.Value) {
		return sent.Value
	}
	if written := b.uncoloured(sent.Value); text.IsLevel(written) {
		return unpack.StoredLevel(written)
	}
	if b.severity != "" {
		return b.severity
	}
	var byNumber string
	for _, f := range b.fields[b.open:] {
		switch {
		case roleOf(f.Name).kind != levelKind:
		case isSeverityNumber(f.Name):
			byNumber = otelLevel(SeverityNumber(f.Value))
		case f.Name == "levelno" && isNumber(sent.Value):
			byNumber = numberedLevel(f.Name, f.Value, nil)
		case isNumber(sent.Value) && text.IsLevel(f.Value):
			return unpack.StoredLevel(f.Value)
		}
	}
	if byNumber != "" || isSeverityNumber(sent.Name) {
		return byNumber
	}
	return cmp.Or(numberedLevel(sent.Name, sent.Value, b.fields[b.open:]), sent.Value)
}

// settleLevel stores the level under its plain name, and reports whether that
// added a name which the record may have already.
func (b *Builder) settleLevel(s *Survey) bool {
	level, sent := b.Level(s), b.serving(s, levelKind)
	if s.rank[levelKind] > 0 || s.at[transportKind] > 0 || b.hasPushedText || !isUsualLevel(level) { // Most levels are plainly the sender's.
		b.weighLevel(s, level)
	}
	switch {
	case s.rank[levelKind] > 0 && (level != "" || sent.Value == ""):
		b.put("level", level)
	case s.rank[levelKind] == 0 && level != sent.Value:
		original := b.uncoloured(sent.Value)
		sent.Value = level
		if original == level {
			return false
		}
		if level == onScale(bunyanScale, original, 10) && pythonLevel(original, b.fields[b.open:]) != "" {
			b.pythonNumber = original
		}
		b.put(LevelOriginal, original)
		return true
	}
	return false
}
