package query

import (
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

func init() { registerLineStage(func() LineStage { return new(LogfmtLabels) }) }

// LogfmtLabels makes labels of the key=value pairs of the message: all, or else the Picks. Of a repeated key, the first value counts.
//
// Ingest takes most such lines apart, and keeps one value as the message. So unless the pushed text is known, the line's fields stand for the pairs that its message lacks.
type LogfmtLabels struct {
	labelParser
	Picks []Pick
	// Strict stops with an error at a malformed pair, which is otherwise passed over.
	Strict bool
}

func (*LogfmtLabels) kind() string     { return "logfmt_labels" }
func (s *LogfmtLabels) String() string { return s.kind() }
func (s *LogfmtLabels) walk(c *codec) {
	walkPicks(c, &s.Picks)
	pb.Bool(c.Codec, 3, &s.Strict)
}

func (s *LogfmtLabels) start(p *Pipeline) func(*line.Record) bool {
	var seen []string
	var stored []line.Field
	return p.reading(MessageField, func(r *line.Record, text string) {
		stored = stored[:0]
		if p.origins.heeded && !p.knowsText && text == p.storedMessage {
			stored = s.appendStored(stored, p, r)
		}
		for _, pick := range s.Picks {
			p.dropRead(r, pick.Label)
		}
		for seen = seen[:0]; text != "" && len(seen) < maxStageFields; {
			key, value, rest, ok := cutLogfmtPair(text)
			text = rest
			if !ok && s.Strict {
				p.failLine(r, "LogfmtParserErr", "the line is not valid logfmt")
				return
			}
			p.meter.Spend(len(seen))
			if !ok || value == "" || slices.Contains(seen, key) {
				continue
			}
			seen = append(seen, key)
			if len(s.Picks) == 0 {
				p.addParsed(r, LabelName(key), value)
			}
			for _, pick := range s.Picks {
				if pick.Path[0] == key {
					p.addParsed(r, pick.Label, value)
				}
			}
		}
		for _, f := range stored {
			p.addParsed(r, f.Name, f.Value)
		}
	})
}

// appendStored adds the labels that come from the pairs which ingest took out of a line's text. With no Picks, its fields are those already.
func (s *LogfmtLabels) appendStored(labels []line.Field, p *Pipeline, r *line.Record) []line.Field {
	_, value, _, _ := cutLogfmtPair(r.Message)
	isOneValue := value == ""
	for _, pick := range s.Picks {
		key := pick.StoredLabel(1)
		switch own := p.label(r, key); {
		case own == "" && isOneValue && slices.Contains(MessageKeys, key):
			labels = append(labels, line.Field{Name: pick.Label, Value: r.Message})
		case !p.isAmong(p.origins.set, key):
			labels = append(labels, line.Field{Name: pick.Label, Value: own})
		}
	}
	for _, key := range MessageKeys {
		if len(s.Picks) == 0 && isOneValue && p.isAmong(p.origins.named, FieldOfLabel(key)) && p.label(r, key) == "" {
			p.standIn(r, key)
		}
	}
	return labels
}

// cutLogfmtPair reads a key, and its value if it has one.
func cutLogfmtPair(text string) (key, value, rest string, ok bool) {
	isSpace := func(r rune) bool { return r <= ' ' }
	text = strings.TrimLeftFunc(text, isSpace)
	end := strings.IndexFunc(text, isSpace)
	if end < 0 {
		end = len(text)
	}
	key, value, paired := strings.Cut(text[:end], "=")
	ok = (key != "" || !paired) && !strings.Contains(key, `"`)
	if !ok || !strings.HasPrefix(value, `"`) {
		return key, value, text[end:], ok && !strings.ContainsAny(value, `="`)
	}
	for end = len(key) + 2; end < len(text) && text[end] != '"'; end++ {
		if text[end] == '\\' {
			end++
		}
	}
	end = min(end+1, len(text))
	value, err := strconv.Unquote(text[len(key)+1 : end])
	return key, value, text[end:], err == nil
}
