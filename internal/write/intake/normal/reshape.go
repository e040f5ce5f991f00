package normal

import (
	"slices"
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
		exported := b.unwrapExport() // first, since the wrapping counts against the limits
		if exported {
			b.fitBeside(2) // the time and the message
			return true
		}
		b.fit()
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
	case s.HasMessage() && b.serving(s, messageKind).Name == "MESSAGE":
		at := b.open + s.at[messageKind]
		changed = b.decodeByteArrays(b.fields[at-1:at], false) || changed
	}
	if s.at[levelKind] == 0 && s.times > 0 {
		if level := b.impliedLevel(); level != "" {
			b.put("level", level)
			changed = true
		}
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

// unwrapExport reads a line of our own search results. Its ID, shard and dataset said
// where it was stored, and are not part of it.
func (b *Builder) unwrapExport() bool {
	id, _ := b.value("id")
	shard, _ := b.value("shard")
	if _, err := line.ParseID(id); err != nil || !b.hasAny("message") || !isNumber(shard) || !b.hasAny("fields") && !b.hasUnder("fields.") {
		return false
	}
	b.take("id")
	b.take("shard")
	b.take("dataset")
	if fields, _ := b.value("fields"); fields == "{}" {
		b.remove("fields")
	}
	b.unquote()
	b.lift("fields.")
	b.preferTime("time")
	b.exported = true
	return true
}

// unquote gives an exported line's fields their exact bytes, where JSON could not carry them.
func (b *Builder) unquote() {
	values, names := b.takeQuoted("quoted."), b.takeQuoted("quoted_names.")
	for i := b.open; i < len(b.fields); i++ {
		f := &b.fields[i]
		if value, ok := values[f.Name]; ok {
			f.Value = value
		}
		if name, ok := names[f.Name]; ok {
			f.Name = "fields." + name
		}
	}
}

// takeQuoted removes the spellings under prefix, and returns their bytes by the name of the member that each stands for.
func (b *Builder) takeQuoted(prefix string) map[string]string {
	exact := map[string]string{}
	kept := slices.DeleteFunc(b.fields[b.open:], func(f line.Field) bool {
		name, isQuoted := strings.CutPrefix(f.Name, prefix)
		if !isQuoted {
			return false
		}
		value, err := strconv.Unquote(strings.TrimPrefix(f.Value, "$"))
		if name != "message" {
			name = "fields." + name
		}
		if err == nil {
			exact[name] = value
		}
		return err == nil
	})
	b.fields = b.fields[:b.open+len(kept)]
	return exact
}

// unwrapLogcli reads {"labels":{…},"line":…,"timestamp":…}, as Loki's logcli writes it.
func (b *Builder) unwrapLogcli() bool {
	text, ok := b.value("line")
	if !ok || !b.hasAny("timestamp") {
		return false
	}
	labelled := b.hasAny("labels") || b.hasUnder("labels.")
	if !labelled && isNumber(text) {
		return false
	}
	b.preferTime("time", "timestamp")
	written, _ := b.value(b.timeName)
	if _, timed := b.clock.Parse(written); timed && (!labelled || isNumber(text)) && slices.ContainsFunc(b.fields[b.open:], isOwnMember) {
		return true
	}
	b.take("line")
	if labels, _ := b.value("labels"); labels == "{}" {
		b.remove("labels")
	}
	b.lift("labels.")
	b.SetMessage(text)
	return true
}

// isOwnMember reports whether neither logcli writes a field, nor ship adds it unasked.
func isOwnMember(f line.Field) bool {
	return !slices.Contains([]string{"labels", "line", "timestamp", "time", "host", "log_file"}, f.Name) && !strings.HasPrefix(f.Name, "labels.")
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

// decodeByteArrays turns each array such as [104,7] into those bytes. journald writes so any
// value that has a control character, or is not UTF-8. Unless the record is surely journald's, the bytes must be text.
func (b *Builder) decodeByteArrays(fields []line.Field, journald bool) (changed bool) {
	for i, f := range fields {
		if !slices.Contains(b.arrays, f.Value) {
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

// NoteArray returns text, which is a value of the open record that was sent as an array, and not as a string. The listing keeps no types.
func (b *Builder) NoteArray(text string) string {
	if rest := strings.TrimLeft(text, "[ \t\r\n"); rest != "" && rest[0]-'0' < 10 && len(b.arrays) < MaxFields {
		b.arrays = append(b.arrays, text)
	}
	return text
}
