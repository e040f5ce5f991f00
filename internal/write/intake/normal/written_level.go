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

// proposeHead offers the level in a text's head. A word in a sentence is too weak to replace a level, and serves only where there is none.
func (p *provisionalLevel) proposeHead(body *text.Line) {
	if p.yields && body.Level != "" && (p.meansNone || !body.LevelIsInSentence()) {
		p.propose(spelledLevel{unpack.StoredLevel(body.Level), body.Level})
	}
}

// addHeadLevel adds or offers the level in a text's head, and reports whether the open record then has a level.
// A word inside the text's record gives way to that record's own level, so addInnerRecord offers it afterwards.
func (b *Builder) addHeadLevel(body *text.Line, leveled bool) bool {
	switch {
	case leveled && !b.level.yields:
	case body.LevelIsInRecord():
		b.level.yields = true
	default:
		b.level.proposeHead(body)
	}
	return leveled || b.addLevel(body.Level)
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
	if s.times > 0 && (labelled || meansNone || isTransportsName(sent.Name)) && !b.namesOtherLevel(s) {
		implied := b.impliedLevel()
		b.ownLevel.propose(spelledLevel{implied, implied})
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
		return (isInfo || level == "error" && b.hasContainersTag()) && isFacility(sign.Value)
	}
	return isInfo
}

// hasContainersTag reports whether the open record's "app" is the start of a container's ID, which Docker's syslog driver sends by default.
func (b *Builder) hasContainersTag() bool {
	app, _ := b.value("app")
	return len(app) == len("5790672ab6a0") && strings.Trim(app, "0123456789abcdef") == ""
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
		r := roleOf(withoutEnvelope(f.Name))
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

// namesOtherLevel reports whether the open record has a level of the program's, well-known or not, beside the one that serves.
func (b *Builder) namesOtherLevel(s *Survey) bool {
	for i, f := range b.fields[b.open:] {
		if roleOf(f.Name).kind == levelKind && i != s.at[levelKind]-1 && !isTransportsName(f.Name) {
			return true
		}
	}
	return false
}

// withoutEnvelope returns the name that a program gave a member which Google's logging or OTLP has put under a prefix.
func withoutEnvelope(name string) string {
	return strings.TrimPrefix(strings.TrimPrefix(name, "jsonPayload."), "attributes.")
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

// impliedLevel returns the level of a record that has it under none of the level's names, or "".
func (b *Builder) impliedLevel() string {
	if b.hasAny("t.$date") {
		letter, _ := b.value("s") // MongoDB's severity
		return numberedLevel("s", letter, b.fields[b.open:])
	}
	return b.kubernetesLevel()
}

// kubernetesLevel reads the JSON of Kubernetes' components, which write no level. Only a record that is no error has a verbosity.
// An error may lack "err", and then only its time in milliseconds and its caller's directory tell it from another Go logger's record.
func (b *Builder) kubernetesLevel() string {
	ts, _ := b.value("ts")
	if !isNumber(ts) || !b.hasAny("msg") {
		return ""
	}
	whole, _, _ := strings.Cut(ts, ".")
	inMillis := len(whole) == len("1799143200000")
	caller, _ := b.value("caller")
	verbosity, verbose := b.value("v")
	_, notNumber := strconv.ParseUint(verbosity, 10, 8)
	switch {
	case !strings.Contains(caller, ".go:"), verbose && notNumber != nil:
		return ""
	case verbose:
		return "info"
	case inMillis && strings.Contains(caller, "/"), b.hasAny("err"):
		return "error"
	}
	return ""
}
