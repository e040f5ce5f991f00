package query

import (
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

func init() {
	registerLineStage(func() LineStage { return new(JSONLabels) })
	registerLineStage(func() LineStage { return new(RegexpLabels) })
	registerLineStage(func() LineStage { return new(PatternLabels) })
}

// labelParser is embedded in the stages that make labels from the message.
type labelParser struct{ labelStage }

func (labelParser) Reads() Fields { return Fields{Names: []string{MessageField}} }

// Pick names a label, and the keys or array indexes that lead to its value.
type Pick struct {
	Label string
	Path  []string
}

// StoredLabel returns the label that ingest makes of the member at the first keys of the path.
func (p Pick) StoredLabel(keys int) string { return LabelName(strings.Join(p.Path[:keys], "_")) }

func walkPicks(c *codec, picks *[]Pick) {
	pb.List(c.Codec, 2, picks, func(_ *pb.Codec, pick *Pick) {
		pb.String(c.Codec, 1, &pick.Label)
		pb.Strings(c.Codec, 2, &pick.Path)
		if len(pick.Path) == 0 || len(*picks) > MaxNames {
			c.refuse("a parser may name %d labels, each with a key", MaxNames)
		}
	})
}

// JSONLabels makes labels of the members of a message that is a JSON object: all but arrays, or else the Picks.
//
// Ingest takes most objects apart, and keeps one member as the message. So unless the pushed text is known, a message
// that does not start with a brace is no error, and the line's fields stand for its members.
type JSONLabels struct {
	labelParser
	Picks []Pick
	// MessageKeys are the members that such a message stands for.
	MessageKeys []string
	// Clashes are labels that such a line may have had a member of the same name for, which becomes NAME_extracted.
	Clashes []string
}

// ClashSuffix ends the name under which ingest stores a member that clashes with a label.
const ClashSuffix = "_2"

func (*JSONLabels) kind() string     { return "json_labels" }
func (s *JSONLabels) String() string { return s.kind() }
func (s *JSONLabels) walk(c *codec) {
	walkPicks(c, &s.Picks)
	pb.Strings(c.Codec, 3, &s.MessageKeys)
	pb.Strings(c.Codec, 4, &s.Clashes)
}

func (s *JSONLabels) start(p *Pipeline) func(*line.Record) bool {
	return p.reading(MessageField, func(r *line.Record, text string) {
		j := scan.NewJSON(text, &p.arena)
		isObject := j.Peek() == '{'
		if !isObject && !p.knowsText {
			s.readStored(p, r)
			return
		}
		for _, pick := range s.Picks {
			p.dropRead(r, pick.Label)
		}
		j.Raw()
		if !isObject || !j.Done() {
			p.failLine(r, "JSONParserErr", "the line is not valid JSON")
			return
		}
		if len(s.Picks) == 0 {
			j = scan.NewJSON(text, &p.arena)
			p.addMembers(r, &j, "")
		}
		for _, pick := range s.Picks {
			p.meter.Spend(len(text))
			j = scan.NewJSON(text, &p.arena)
			p.addParsed(r, pick.Label, valueAt(&j, pick.Path))
		}
	})
}

func (s *JSONLabels) readStored(p *Pipeline, r *line.Record) {
	if len(s.Picks) == 0 {
		p.origins.allSet = true
		for _, label := range s.Clashes {
			value, _ := p.unset(r, label+ClashSuffix)
			p.addParsed(r, label, value)
		}
		for _, key := range s.MessageKeys {
			if p.label(r, key) == "" {
				p.standIn(r, key)
			}
		}
	}
	p.found = p.found[:0]
	for _, pick := range s.Picks { // One may set the label that another reads.
		p.found = append(p.found, line.Field{Name: pick.Label, Value: s.storedValue(p, r, pick)})
	}
	for _, f := range p.found {
		p.dropRead(r, f.Name)
		p.addParsed(r, f.Name, f.Value)
	}
}

func (s *JSONLabels) storedValue(p *Pipeline, r *line.Record, pick Pick) (value string) {
	for keys := len(pick.Path); keys > 0 && value == ""; keys-- { // An array is stored as its text.
		name := pick.StoredLabel(keys)
		value = p.label(r, name)
		if value == "" && slices.Contains(s.MessageKeys, name) {
			value = r.Message
		}
		if keys < len(pick.Path) {
			p.meter.Spend(len(value))
			j := scan.NewJSON(value, &p.arena)
			value = valueAt(&j, pick.Path[keys:])
		}
	}
	return value
}

func (p *Pipeline) addMembers(r *line.Record, j *scan.JSON, prefix string) {
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		switch name := prefix + j.Key(); {
		case j.Peek() == '[' || len(name) > maxStageNameBytes:
			j.Raw()
		case j.Peek() == '{':
			p.addMembers(r, j, name+"_")
		default:
			p.addParsed(r, LabelName(name), j.Text())
		}
	}
}

// valueAt returns the text at the end of a path, or "".
func valueAt(j *scan.JSON, path []string) string {
	switch {
	case len(path) == 0:
		return j.Text()
	case j.Peek() == '{':
		for ok := j.Enter('{'); ok; ok = j.More('}') {
			if j.Key() == path[0] {
				return valueAt(j, path[1:])
			}
			j.Raw()
		}
	case j.Peek() == '[':
		for i, ok := 0, j.Enter('['); ok; i, ok = i+1, j.More(']') {
			if strconv.Itoa(i) == path[0] {
				return valueAt(j, path[1:])
			}
			j.Raw()
		}
	}
	return ""
}

// RegexpLabels makes a label of each named group, in the first match of a Regexp leaf in the message, colour codes and all.
type RegexpLabels struct {
	labelParser
	Leaf *Node
}

func (*RegexpLabels) kind() string     { return "regexp_labels" }
func (s *RegexpLabels) String() string { return s.kind() }
func (s *RegexpLabels) walk(c *codec) {
	c.node(2, &s.Leaf)
	if s.Leaf != nil && s.Leaf.Op != Regexp {
		c.refuse("regexp takes an expression")
	}
}

func (s *RegexpLabels) start(p *Pipeline) func(*line.Record) bool {
	finder := groupFinder{expression: s.Leaf.expression}
	return p.reading(MessageField, func(r *line.Record, text string) {
		var places []int
		if strings.IndexByte(text, escape) < 0 {
			text, places = finder.find(text, &p.meter)
		} else {
			places = finder.groupsIn(text, &p.meter)
		}
		for i, name := range finder.re.SubexpNames() {
			p.dropRead(r, name)
			if name != "" && places != nil && places[2*i] >= 0 {
				p.addParsed(r, LabelName(name), text[places[2*i]:places[2*i+1]])
			}
		}
	})
}

// PatternLabels reads a message that starts with Prefix. Each capture runs up to the first occurrence of its text, or else takes all the rest.
type PatternLabels struct {
	labelParser
	Prefix   string
	Captures []Capture
}

// Capture is a part of a pattern, and the text that ends it. It makes no label if Label is empty.
type Capture struct{ Label, Until string }

func (*PatternLabels) kind() string     { return "pattern_labels" }
func (s *PatternLabels) String() string { return s.kind() }
func (s *PatternLabels) walk(c *codec) {
	pb.String(c.Codec, 2, &s.Prefix)
	pb.List(c.Codec, 3, &s.Captures, func(_ *pb.Codec, capture *Capture) {
		pb.String(c.Codec, 1, &capture.Label)
		pb.String(c.Codec, 2, &capture.Until)
	})
}

func (s *PatternLabels) start(p *Pipeline) func(*line.Record) bool {
	return p.reading(MessageField, func(r *line.Record, text string) {
		for _, capture := range s.Captures {
			p.dropRead(r, capture.Label)
		}
		text, found := strings.CutPrefix(text, s.Prefix)
		for i := 0; found && i < len(s.Captures); i++ {
			value := text
			if until := s.Captures[i].Until; until != "" {
				value, text, found = strings.Cut(text, until)
			}
			p.addParsed(r, s.Captures[i].Label, value)
		}
	})
}
