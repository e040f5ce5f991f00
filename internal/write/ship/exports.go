package ship

import (
	"bytes"
	"encoding/json"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
)

// byExportedDataset divides a portion. Unless the command names a dataset, a line of an export goes to the one that it came from, which may have fewer readers.
func (whole *portion) byExportedDataset() (all []*portion) {
	if whole.lines > 0 && (whole.to.Dataset != "" || !mayBeExported(whole.text)) {
		return []*portion{whole}
	}
	byDataset := map[string]*portion{}
	for text := range bytes.Lines(whole.text) {
		dataset := exportedFrom(text)
		p := byDataset[dataset]
		if p == nil {
			p = &portion{to: whole.to}
			if dataset != "" {
				p.to = destination{Dataset: dataset}
			}
			byDataset[dataset], all = p, append(all, p)
		}
		p.text = append(p.text, text...)
		p.lines++
	}
	return all
}

func mayBeExported(text []byte) bool {
	return bytes.Contains(text, []byte(`shard"`)) && bytes.Contains(text, []byte(`dataset"`))
}

// exportedFrom returns the dataset of a line of an export, unless that is the default one.
func exportedFrom(text []byte) string {
	var exported api.Line
	if !mayBeExported(text) || json.Unmarshal(text, &exported) != nil || exported.Fields == nil || exported.Dataset == line.DefaultDataset {
		return ""
	}
	if _, err := line.ParseID(exported.ID); err != nil {
		return ""
	}
	return exported.Dataset
}
