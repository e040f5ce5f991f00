package normal

import (
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/unpack"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// This file decides between the levels of one line. The first of these serves:
//
//  1. a level that the sender gave, unless it is provisional
//  2. one that the program wrote: under another of the level's names, or else in the text, from the outside in
//  3. a provisional one: what a transport gives every line that is printed, or a word that means "no level"
//
// A provisional level is stored as any other is. The readers of the text make offers, and addLate takes the first.

// secondLevel keeps a "level" that has given way. LevelOriginal would not do: searches and LogQL take that for a spelling of the level.
const secondLevel = "level" + SecondSuffix

// Facilities are syslog's, by number.
var Facilities = [...]string{"kern", "user", "mail", "daemon", "auth", "syslog", "lpr", "news", "uucp", "cron",
	"authpriv", "ftp", "ntp", "audit", "alert", "clock",
	"local0", "local1", "local2", "local3", "local4", "local5", "local6", "local7"}

// noLevels are the words by which senders say that a line has no level.
var noLevels = []string{"", "-", "default", "unknown", "unspecified", "severity_number_unspecified", "undefined", "unset", "notset", "none", "null", "nil", "n/a"}

// spelledLevel is a level as it is stored, and as it was written.
type spelledLevel struct{ stored, written string }

// provisionalLevel says that a record's level gives way to any that the program wrote.
type provisionalLevel struct {
	yields bool
	// meansNone says that the level is one of noLevels.
	meansNone bool
	// sent is the level as it came, if no other field keeps that.
	sent  string
	offer spelledLevel
}

// propose makes a level the offer, unless one has been made.
func (p *provisionalLevel) propose(level spelledLevel) {
	if p.yields && p.offer.stored == "" && text.IsLevel(level.stored) {
		p.offer = level
	}
}

func (p *provisionalLevel) proposeWord(written string) {
	if p.yields {
		p.propose(spelledLevel{unpack.StoredLevel(written), written})
	}
}

// weighLevel notes whether the open record's level, which a field gives, is provisional.
func (b *Builder) weighLevel(s *Survey, level string) {
	sent := b.serving(s, levelKind)
	isInfo := level == "info" || len(level) == len("info") && strings.EqualFold(level, "info")
	labelled := isInfo && b.isStreamLabel(s.at[levelKind]-1)
	meansNone := !isInfo && !isUsualLevel(level) && slices.ContainsFunc(noLevels, func(none string) bool { return strings.EqualFold(level, none) })
	if b.exported || !labelled && !meansNone && !b.isTransportsDefault(s, isInfo, level) {
		return
	}
	b.ownLevel = provisionalLevel{yields: true, meansNone: meansNone}
	if s.rank[levelKind] == 0 {
		b.ownLevel.sent = sent.Value
	}
	// Beside a transport's other fields, the plain name may well be the program's.
	if labelled || meansNone || s.rank[levelKind] > 0 {
		b.ownLevel.propose(b.otherLevel(s, meansNone))
	}
}

// isStreamLabel reports whether the open record's field at an index is one that a whole stream of Loki's has.
func (b *Builder) isStreamLabel(at int) bool {
	return b.hasPushedText && at < min(b.labelKeeper.ofStream, len(b.origin)) && b.origin[at] == b.fields[b.open+at]
}

// isTransportsDefault reports whether a level is what syslog or journald gives a line whose program chose none. Docker also gives "error" to all of stderr.
func (b *Builder) isTransportsDefault(s *Survey, isInfo bool, level string) bool {
	sent := b.serving(s, levelKind)
	if s.at[transportKind] == 0 {
		return isInfo && isTransportsName(sent.Name)
	}
	switch sign := b.serving(s, transportKind); sign.Name {
	case "CONTAINER_ID", "_container_id":
		return (isInfo || level == "error") && isNumber(sent.Value)
	case "facility":
		return isInfo && (isFacility(sign.Value))
	}
	return isInfo
}

// isFacility tells syslog's facility from an application's field of that name.
func isFacility(value string) bool {
	return strings.HasPrefix(value, "local") && len(value) == len("local0") || slices.Contains(Facilities[:], value) || isNumber(value)
}

// isTransportsName reports whether no program writes its own level under a name.
func isTransportsName(name string) bool {
	return name == "PRIORITY" || name == "detected_level" || name == "syslogseverity-text"
}

// otherLevel returns the level under the best of the open record's other names for one. A transport's counts only if anyName is set.
func (b *Builder) otherLevel(s *Survey, anyName bool) (other spelledLevel) {
	fields, best := b.fields[b.open:], role{}
	for i, f := range fields {
		r := roleOf(f.Name)
		if r.kind != levelKind || i == s.at[levelKind]-1 || other.stored != "" && r.rank >= best.rank || !anyName && isTransportsName(f.Name) {
			continue
		}
		written := b.uncoloured(f.Value)
		level := unpack.StoredLevel(written)
		if isSeverityNumber(f.Name) {
			level = otelLevel(SeverityNumber(written))
		} else if !text.IsLevel(written) {
			level = numberedLevel(f.Name, written, fields)
		}
		if level != "" {
			other, best = spelledLevel{level, written}, r
		}
	}
	return other
}

// storedLevel returns the level of a record that has been settled.
func storedLevel(fields []line.Field) (level spelledLevel) {
	if at := indexOf(fields, "level"); at >= 0 {
		level = spelledLevel{fields[at].Value, fields[at].Value}
	}
	if at := indexOf(fields, LevelOriginal); at >= 0 {
		level.written = fields[at].Value
	}
	return level
}

// takeOffer replaces the open record's provisional level, if the program wrote another. It reports whether it did.
func (b *Builder) takeOffer(p *provisionalLevel) bool {
	at := indexOf(b.fields[b.open:], "level")
	if p.offer.stored == "" || at < 0 || strings.EqualFold(b.fields[b.open+at].Value, p.offer.stored) {
		return false
	}
	b.fields[b.open+at].Value = p.offer.stored
	kept := slices.DeleteFunc(b.fields[b.open:], func(f line.Field) bool {
		return f.Name == LevelOriginal || f.Name == secondLevel && f.Value == p.offer.written
	})
	b.fields = b.fields[:b.open+len(kept)]
	if p.offer.written != p.offer.stored {
		b.put(LevelOriginal, p.offer.written)
	}
	if p.sent != "" {
		b.put(secondLevel, p.sent)
	}
	return true
}

// uncoloured returns a well-known level without the colours or the padding around it, and any other value as it is.
func (b *Builder) uncoloured(level string) string {
	if isUsualLevel(level) {
		return level
	}
	if plain := strings.TrimSpace(text.WithoutEscapes(level, &b.Arena)); text.IsLevel(plain) {
		return plain
	}
	return level
}

// addKubernetesLevel reads the JSON of Kubernetes' components, which write no level. Only a record that is no error has a verbosity.
// An error may lack "err", and then only its time in milliseconds tells it from another Go logger's record.
func (b *Builder) addKubernetesLevel() bool {
	ts, _ := b.value("ts")
	if !isNumber(ts) || !b.hasAny("msg") {
		return false
	}
	whole, _, _ := strings.Cut(ts, ".")
	inMillis := len(whole) == len("1799143200000")
	caller, _ := b.value("caller")
	verbosity, verbose := b.value("v")
	_, notNumber := strconv.ParseUint(verbosity, 10, 8)
	switch {
	case !strings.Contains(caller, ".go:"), verbose && notNumber != nil:
		return false
	case verbose:
		b.put("level", "info")
	case inMillis || b.hasAny("err"):
		b.put("level", "error")
	default:
		return false
	}
	return true
}
