package normal

import (
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// reshape turns a record that some tool has wrapped or encoded back into what
// its application said. It reports whether the fields changed, which outdates s.
// A record with a time and a message under usual names needs none of this.
func (b *Builder) reshape(s *Survey) (changed bool) {
	if b.amended {
		b.amend()
		changed = true
		b.survey(s)
	}
	timeName := ""
	if s.HasTime() {
		timeName = b.serving(s, timeKind).Name
	}
	switch {
	case s.at[shapeKind] > 0 && b.unwrapExport():
		return true
	case !s.HasMessage() && (!b.hasMessage || b.listedText):
		changed = b.unwrapHit() || changed
		changed = b.unwrapLogcli() || b.unwrapOTel() || changed
	case timeName == "__REALTIME_TIMESTAMP", s.at[shapeKind] > 0 && b.hasAny("__CURSOR"):
		changed = b.decodeByteArrays(b.fields[b.open:], true) || changed
	case s.HasMessage() && strings.HasPrefix(b.serving(s, messageKind).Value, "["):
		at := b.open + s.at[messageKind]
		changed = b.decodeByteArrays(b.fields[at-1:at], false) || changed
	}
	if s.at[levelKind] == 0 && b.hasAny("t.$date") {
		changed = b.addMongoLevel() || changed
	}
	if !s.HasTime() && (!b.hasTime || b.timeObserved) {
		changed = b.joinSplitTime() || changed
	}
	return changed
}

// preferTime makes the first of the names that the record has its own time.
func (b *Builder) preferTime(names ...string) {
	for _, name := range names {
		if b.hasAny(name) {
			b.timeName = name
			return
		}
	}
}

// lift takes prefix off the names that start with it.
func (b *Builder) lift(prefix string) {
	for i := b.open; i < len(b.fields); i++ {
		b.fields[i].Name = strings.TrimPrefix(b.fields[i].Name, prefix)
	}
}

// unwrapExport reads a line of our own search results. Its ID and shard said
// where it was stored, and are not part of it.
func (b *Builder) unwrapExport() bool {
	id, _ := b.value("id")
	if _, err := line.ParseID(id); err != nil || !b.hasAny("message") {
		return false
	}
	b.remove("id", "shard", "fields")
	b.lift("fields.")
	b.preferTime("time")
	b.exported = true
	return true
}

// unwrapLogcli reads {"labels":{…},"line":…,"timestamp":…}, as Loki's logcli writes it.
func (b *Builder) unwrapLogcli() bool {
	text, ok := b.value("line")
	if !ok || !b.hasAny("timestamp") || !b.hasAny("labels") && !b.hasUnder("labels.") && isNumber(text) {
		return false
	}
	b.preferTime("time", "timestamp")
	b.remove("line")
	if labels, _ := b.value("labels"); labels == "{}" {
		b.remove("labels")
	}
	b.lift("labels.")
	b.SetMessage(text)
	return true
}

// unwrapHit reads one hit of an Elasticsearch search, as elasticdump writes it.
func (b *Builder) unwrapHit() bool {
	if !b.hasUnder("_source.") {
		return false
	}
	shipped := b.hasAny("time")
	b.lift("_source.")
	if !shipped {
		b.preferTime("@timestamp")
	}
	return true
}

// unwrapUpdate reads the document of an update. Without one, the document to
// insert serves.
func (b *Builder) unwrapUpdate(member string) {
	for _, prefix := range []string{member + ".", "upsert."} {
		if b.hasUnder(prefix) {
			b.remove("doc_as_upsert", "detect_noop")
			b.lift(prefix)
			return
		}
	}
}

// decodeByteArrays turns each value such as [104,105] into those bytes.
// journald writes so any value that has a control character. From another
// source, the numbers must spell more than a few characters of text.
func (b *Builder) decodeByteArrays(fields []line.Field, journald bool) (changed bool) {
	for i, f := range fields {
		if !strings.HasPrefix(f.Value, "[") || !strings.HasSuffix(f.Value, "]") {
			continue
		}
		j := scan.NewJSON(f.Value, &b.Arena)
		var bytes []byte
		for ok := j.Enter('['); ok; ok = j.More(']') {
			n, err := strconv.ParseUint(j.Raw(), 10, 8)
			if err != nil {
				j.Fail()
			}
			bytes = append(bytes, byte(n))
		}
		if j.Done() && (journald || len(bytes) > 4 && isText(scan.String(bytes))) {
			fields[i].Value, changed = scan.String(bytes), true
		}
	}
	return changed
}
