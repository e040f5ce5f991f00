package normal

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query"
)

// maxKeptLabels bounds the labels of a line that are told from its other fields. Each may take a pass over those.
const maxKeptLabels = 256

// labelKeeper gives pushed lines the hidden fields that say what their labels are.
type labelKeeper struct {
	// sent has the open record's labels, as they came. The first ofStream are its stream's, and the others its metadata.
	sent     []line.Field
	ofStream int

	// The rest depends only on the names in sent, which seldom change. sources has an element for each, which is nil if that is no label.
	sources []*labelSource
	list    string
	// service is the index of the label that names the service, or -1.
	service int

	// Metadata may differ from line to line, so what name composes is remembered.
	known map[sentName]*labelSource
	lists map[string]string
	names []string // scratch
	text  []byte   // scratch
}

// labelSource says where a stored line has a label, and which hidden field has it otherwise.
type labelSource struct {
	query.LabelSource
	hidden string
}

var serviceSource = newLabelSource(query.SourceOf(query.ServiceLabel))

func newLabelSource(source query.LabelSource) *labelSource {
	return &labelSource{source, pushed.FieldFor(source.Label)}
}

// sentName is a label's name as it came. extracted says that a stream's label has taken that name.
type sentName struct {
	name      string
	extracted bool
}

// maxRemembered bounds each of a labelKeeper's maps.
const maxRemembered = 4 * maxKeptLabels

// sourceOf returns where a stored line has a label.
func (k *labelKeeper) sourceOf(sent sentName) *labelSource {
	if known := k.known[sent]; known != nil {
		return known
	}
	label := query.LabelName(sent.name)
	source := query.SourceOf(label)
	if sent.extracted {
		source = query.SourceOf(label + "_extracted")
	} else if label != sent.name && source.Default == "" {
		source.Fields = append(source.Fields, sent.name)
	}
	k.known[sent] = newLabelSource(source)
	return k.known[sent]
}

// listOf returns the value of pushed.LabelsField.
func (k *labelKeeper) listOf(names []string) string {
	k.text = k.text[:0]
	for _, name := range names {
		k.text = append(append(k.text, name...), pushed.LabelSeparator...)
	}
	list, ok := k.lists[string(k.text)]
	if !ok {
		key := string(k.text)
		list = strings.TrimSuffix(key, pushed.LabelSeparator)
		k.lists[key] = list
	}
	return list
}

// note takes the labels of the next line.
func (k *labelKeeper) note(labels []line.Field, ofStream int) {
	same := ofStream == k.ofStream && len(labels) > 0 &&
		slices.EqualFunc(labels, k.sent, func(a, b line.Field) bool { return a.Name == b.Name && (a.Value == "") == (b.Value == "") })
	k.sent, k.ofStream = append(k.sent[:0], labels...), ofStream
	if !same && len(labels) <= maxKeptLabels {
		k.name()
	}
}

// name decides what each label is called. Metadata goes beside a stream's label of its name. Of other repeats, the first counts.
func (k *labelKeeper) name() {
	if k.known == nil || len(k.known) > maxRemembered || len(k.lists) > maxRemembered {
		k.known, k.lists = map[sentName]*labelSource{}, map[string]string{}
	}
	names := k.names[:0]
	k.sources, k.service = k.sources[:0], -1
	best, streamNames := len(pushed.ServiceLabels), 0
	for i, f := range k.sent {
		source := k.sourceOf(sentName{name: f.Name})
		label := source.Label
		if i >= k.ofStream && (label == query.ServiceLabel || slices.Contains(names[:streamNames], label)) {
			source = k.sourceOf(sentName{f.Name, true})
		}
		if f.Value == "" || label == "" || slices.Contains(names, source.Label) {
			k.sources = append(k.sources, nil)
			continue
		}
		k.sources, names = append(k.sources, source), append(names, source.Label)
		if i < k.ofStream {
			streamNames++
			if rank := slices.Index(pushed.ServiceLabels[:best], label); rank >= 0 {
				best, k.service = rank, i
			}
		}
	}
	if k.service >= 0 {
		at := slices.Index(names, k.sources[k.service].Label)
		names[0], names[at] = names[at], names[0]
	}
	k.list, k.names = k.listOf(names), names
}

// keep appends the hidden fields to those of the finished line.
func (k *labelKeeper) keep(r *line.Record) {
	if len(k.sent) > maxKeptLabels {
		return
	}
	stored := *r
	ensure := func(source *labelSource, value string) {
		if source.Value(stored.Field) != value {
			r.Fields = append(r.Fields, line.Field{Name: source.hidden, Value: value})
		}
	}
	for i, source := range k.sources {
		if source != nil && source.Label != query.ServiceLabel && source.Label != query.DetectedLevelLabel {
			ensure(source, k.sent[i].Value)
		}
	}
	service := pushed.UnknownService
	if k.service >= 0 {
		service = k.sent[k.service].Value
	}
	ensure(serviceSource, service)
	r.Fields = append(r.Fields, line.Field{Name: pushed.LabelsField, Value: k.list})
	if r.Size() > line.MaxLineBytes {
		r.Fields = r.Fields[:len(stored.Fields)]
	}
}
