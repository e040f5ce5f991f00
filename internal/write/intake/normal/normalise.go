package normal

import "github.com/shardlight/shardlight/internal/write/intake/text"

// normalise leaves the open record's time and message in the draft, and its
// fields as they will be stored.
func (b *Builder) normalise(s *Survey) {
	raw := b.isRaw(s)
	leveled := s.at[levelKind] > 0
	unsure := b.settle(s)
	if leveled && !s.hasBase(levelKind) { // a severity number may say that there is no level
		leveled = b.hasAny("level")
	}
	if b.ownLevel.yields {
		b.level = b.ownLevel
	}
	if b.needsReading(raw, leveled && !b.ownLevel.meansNone) {
		unsure = b.readBody(leveled) || unsure
	} else if b.level.yields && !b.listedText && text.MayStartWithLevel(b.message) {
		b.reader.Evidence = text.Evidence{TimeKnown: true}
		b.level.proposeHead(b.reader.ReadHead(b.message, b.clock, &b.Arena))
	}
	if unsure {
		b.settleNames()
	}
	if !b.hasTime {
		b.borrowed = true
	}
}

// settleNames leaves no name of the open record reserved or repeated.
func (b *Builder) settleNames() {
	renameReserved(b.fields[b.open:])
	b.fields = b.fields[:b.open+len(b.names.MergeRepeats(b.fields[b.open:], &b.Arena))]
}

// settle moves the open record's time and message from its fields into the
// draft, and adds the plain names that it lacks. It reports whether a name may
// then be repeated or reserved.
func (b *Builder) settle(s *Survey) (unsure bool) {
	unsure = s.repeats || s.badTime || s.times > 1
	if s.at[levelKind] > 0 {
		unsure = b.settleLevel(s) || unsure
	}
	// The other names stay, so that searches by them work too.
	for kind := hostKind; kind <= spanKind; kind++ {
		if s.at[kind] == 0 {
			continue
		}
		f := b.serving(s, kind)
		value := f.Value
		if kind >= traceKind {
			value = b.hexID(value)
		}
		if s.rank[kind] != 0 {
			b.put(plainName(kind), value)
			continue
		}
		written := f.Value
		f.Value = value
		if b.hasPushedText && value != written { // Readers are shown that spelling, so a delete must find it.
			b.put(plainName(kind)+"_original", written)
			unsure = true
		}
	}

	// The fields that become the time and the message are used up.
	timeAt, left := b.settleTime(s)
	if timeAt > 0 && s.Stamp.Remark {
		timeAt, left = 0, true
	}
	messageAt := s.at[messageKind]
	if messageAt > 0 && b.hasMessage && !b.listedText {
		messageAt, left = 0, true
	} else if messageAt > 0 {
		b.message, b.hasMessage, b.listedText = b.serving(s, messageKind).Value, true, false
	}
	b.useUp(timeAt, messageAt)
	return unsure || left
}

// useUp removes two fields, each given as 1 more than its index, or as 0 for none.
// The time nearly always comes first, so the record may then start one field later.
func (b *Builder) useUp(one, other int) {
	for _, at := range [...]int{max(one, other), min(one, other)} {
		switch at {
		case 0:
		case 1:
			b.open++
		default:
			last := len(b.fields) - 1
			for i := b.open + at - 1; i < last; i++ {
				b.fields[i] = b.fields[i+1]
			}
			b.fields = b.fields[:last]
		}
	}
}
