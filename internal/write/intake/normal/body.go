package normal

import (
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/unpack"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// maxAhead is how far after its sending a time in a message may lie, and still be when the line was
// written. That covers any zone. A later one is what the line is about, as in "2030-01-01 00:00:00 certificate expires".
const maxAhead = 24 * time.Hour

// maxWrappers bounds the messages that are read inside a message. A collector's copy of a container's JSON line has two.
const maxWrappers = 3

// isRaw reports whether the sender passed the open record's message on unread.
func (b *Builder) isRaw(s *Survey) bool {
	return b.hasMessage && !b.listedText || s.HasMessage() && b.serving(s, messageKind).Name == "log"
}

// needsReading reports whether the settled record's message may say something
// that its fields do not. raw says that the sender passed the text on unread. Pairs that end any other are left for addLate.
func (b *Builder) needsReading(raw, leveled bool) bool {
	switch {
	case b.message == "", b.listedText, b.exported:
		return false
	case !leveled, !b.hasTime, b.timeObserved, text.MayHoldFields(strings.TrimLeft(b.message, " ")):
		return true
	}
	if strings.IndexByte(b.message, '=') < 0 {
		return false
	}
	if raw && mayEndInFields(b.message) {
		return true
	}
	if first, _, _ := strings.Cut(b.message, "\n"); mayEndInFields(first) {
		b.closing = first
	}
	return false
}

// mayEndInFields reports whether a text's last word may be a pair, or close the
// quoted value of one.
func mayEndInFields(message string) bool {
	lastWord := message[strings.LastIndexByte(message, ' ')+1:]
	return strings.IndexByte(lastWord, '=') >= 0 || strings.HasSuffix(lastWord, `"`)
}

// readBody adds what the message says about itself. The sender's own time and
// fields win, and the message stays as it is. readBody reports whether a name
// may then be repeated or reserved.
func (b *Builder) readBody(leveled bool) (unsure bool) {
	b.gatherEvidence(&b.reader.Evidence)
	body := b.reader.Read(b.message, b.clock, &b.Arena)
	leveled = b.addHeadLevel(body, leveled)
	when, timed := body.Stamp, body.Timed && (body.Start == text.Headed || len(body.Fields) > 0 || body.Payload)
	if timed && b.clock.Near != 0 && when.Nanos-int64(maxAhead) > max(b.clock.Near, b.observed) {
		timed = false
	}
	if timed && b.clock.Near == 0 && b.arrival != 0 && !b.hasTime && when.Nanos-int64(maxAhead) > b.arrival {
		timed, b.dismissedAhead = false, true
	}
	if timed && leveled && body.Level == "" && text.FollowsSubject(body.Body[body.TimeEnd:]) {
		timed = false
	}
	if timed && b.timeObserved && b.isFarFromSeen(when) && followsWord(body) {
		timed = false
	}
	timed = timed && b.isPlausible(when, body.Counted)
	unsteady := false // a retry might find another time
	if len(body.Fields) > 0 || body.Object != "" {
		borrowed := b.borrowed
		inner := b.addInnerRecord(body, leveled)
		if inner.HasTime() && (!timed || when.NoZone) {
			when, timed, unsteady = inner.Stamp, true, b.borrowed
		}
		unsure = b.readFurther(inner, body.Aside)
		b.borrowed = borrowed
	}
	// A collector's clock is nearer the truth than a time whose zone is a guess.
	guessed := when.NoYear || when.NoZone && b.clock.Zone == nil
	if timed && (!b.hasTime || b.timeObserved && !guessed) {
		b.time, b.hasTime = when.Nanos, true
		b.borrowed = b.borrowed || unsteady
		b.noteStamp(&when)
	}
	return unsure
}

// addLevel gives the open record the level that a text has, and reports whether it has one.
func (b *Builder) addLevel(written string) bool {
	if written == "" {
		return false
	}
	level := unpack.StoredLevel(written)
	b.put("level", level)
	if level != written && !b.hasAny(LevelOriginal) {
		b.put(LevelOriginal, written)
	}
	return true
}

// readFurther adds the level and the fields of the text beside an inner record, then those of its message, and so on inwards.
// What is further out wins. No time is taken from there.
func (b *Builder) readFurther(inner innerRecord, aside string) (unsure bool) {
	b.reader.Evidence = text.Evidence{TimeKnown: true}
	for depth := 0; ; depth++ {
		unsure = unsure || inner.unsure
		if aside != "" {
			unsure = b.addAside(b.reader.ReadAside(aside)) || unsure
		}
		if inner.unread != "" && depth == maxWrappers {
			b.unlist()
		}
		if inner.unread == "" || depth == maxWrappers {
			return unsure
		}
		body := b.reader.Read(inner.unread, b.clock, &b.Arena)
		inner, aside = b.addDetails(body), body.Aside
	}
}

// addAside is addDetails for the text beside a record. A pair such as severity=critical in a sentence
// says what the line is about, so it is a field and not the level.
func (b *Builder) addAside(aside *text.Line) (unsure bool) {
	mentioned := slices.DeleteFunc(aside.InProse, func(f line.Field) bool { return f.Name == "level" || roleOf(f.Name).kind != levelKind })
	aside.Fields = slices.DeleteFunc(aside.Fields, func(f line.Field) bool { return slices.Contains(mentioned, f) })
	unsure = b.addDetails(aside).unsure
	mentioned = slices.DeleteFunc(mentioned, func(f line.Field) bool { return b.hasAny(f.Name) })
	fields := b.fields[b.open:]
	if len(mentioned) == 0 {
		return unsure
	}
	if len(fields)+len(mentioned) > MaxFields || len(b.message)+sizeOf(fields)+sizeOf(mentioned) > line.MaxLineBytes {
		b.unlist(mentioned...)
		return unsure
	}
	b.fields = append(b.fields, mentioned...)
	return true
}

// addDetails adds a text's level and fields, where the open record lacks them.
func (b *Builder) addDetails(body *text.Line) innerRecord {
	leveled := b.addHeadLevel(body, b.hasAny("level"))
	if len(body.Fields) == 0 && body.Object == "" {
		return innerRecord{}
	}
	return b.addInnerRecord(body, leveled)
}

// innerRecord is what is left of the record in a body, once its fields are added.
type innerRecord struct {
	Survey
	unsure bool   // a name may now be repeated or reserved
	unread string // its own message, if that may say more
}

// addInnerRecord settles the pairs or the object in a body as a record of their
// own, and then adds those of its fields that the open record lacks.
func (b *Builder) addInnerRecord(body *text.Line, leveled bool) innerRecord {
	var s Survey
	unsure, unread := false, ""
	open, outer, start := b.open, b.draft, len(b.fields)
	b.open, b.draft = start, draft{origin: slices.Clip(body.Fields[:min(body.SourceFields, len(body.Fields))])}
	b.fields = append(b.fields, body.Fields...)
	if body.Object != "" && !b.addLooseJSON(body.Object) {
		b.AddBrokenJSON(body.Object)
	}
	if len(b.fields)-start > MaxFields || len(outer.message) > MaxNameBytes {
		b.fit()
	}
	b.survey(&s)
	details := body.Object == "" && (body.Timed || body.Level != "" || body.Start != text.Headed)
	if !details && b.reshape(&s) {
		b.survey(&s)
	}
	if b.claimOrigin(&s) {
		b.survey(&s)
	}
	if details {
		// Pairs after prose are details, and none is the line's time or message.
		unsure = s.HasTime() || s.HasMessage()
		s.at[timeKind], s.at[messageKind] = 0, 0
	}
	if s.HasTime() && !b.isLinesTime(body, &s, &outer) {
		s.at[timeKind], unsure = 0, true
	}
	raw, innerLeveled := b.isRaw(&s), s.at[levelKind] > 0
	unsure = b.settle(&s) || unsure
	switch {
	case b.ownLevel.yields && !leveled:
		b.level = b.ownLevel
	case b.ownLevel.yields:
		b.level.propose(b.ownLevel.offer)
	case b.level.yields && (!details || s.rank[levelKind] == 0): // After prose, a severity is that of what the line is about.
		b.level.propose(storedLevel(b.fields[b.open:]))
	}
	b.level.proposeHead(body)
	if body.Level == "" && b.needsReading(raw, innerLeveled && !b.ownLevel.yields) { // Behind a level, a record is what the line is about.
		unread = b.message
	}
	b.fields = slices.Delete(b.fields, start, b.open)
	b.open, b.draft = open, outer
	if at := indexOf(b.fields[start:], "status"); at >= 0 && body.Status != "" {
		b.fields, unsure = slices.Insert(b.fields, start+at, line.Field{Name: "status", Value: body.Status}), true
	}

	sent := b.fields[open:start]
	inner := slices.DeleteFunc(b.fields[start:], func(f line.Field) bool {
		return b.givesWay(f, sent) || leveled && f.Name == LevelOriginal
	})
	for _, f := range body.Request {
		if at := indexOf(inner, f.Name); at >= 0 && f.Name != "status" && roleOf(f.Name).kind == ordinary && inner[at].Value != f.Value {
			b.displaced = append(b.displaced, f)
		}
	}
	added := sizeOf(inner)
	if added > growthLimit(b.message) || len(b.message)+sizeOf(sent)+added > line.MaxLineBytes {
		b.unlist(inner...)
		inner = slices.DeleteFunc(inner, func(f line.Field) bool { return f.Name != "level" })
	}
	b.fields = b.fields[:start+len(inner)]
	if len(b.fields)-open > MaxFields+kinds {
		b.fit()
		unsure = true
	}
	return innerRecord{s, unsure, unread}
}

// isLinesTime reports whether the time of the record in a body is that of the line, whose draft is outer. Any other stays a field.
func (b *Builder) isLinesTime(body *text.Line, s *Survey, outer *draft) bool {
	switch {
	case outer.timeObserved && !stamp.Unset(outer.observed) && !CouldPrecede(s.Stamp, b.IsCounted(s), outer.observed):
		return false
	case outer.timeObserved && b.isMentionedDate(s, outer):
		return false
	case outer.hasTime && !outer.timeObserved && body.Payload && outer.time != s.Stamp.Nanos:
		return false
	}
	return b.reader.HasRecordTime(s.Stamp, s.HasMessage() || s.at[levelKind] > 0)
}

func sizeOf(fields []line.Field) (size int) {
	for _, f := range fields {
		size += fieldSize(f)
	}
	return size
}
