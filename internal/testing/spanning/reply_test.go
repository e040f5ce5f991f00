package spanning

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/api"
)

// reply is a gateway's answer to a read.
type reply struct {
	code    int
	body    []byte
	records []map[string]any
	lines   []api.Line
	// summaries has that of each record with one. The first is the answer's own.
	summaries []api.Summary
}

func ask(t *testing.T, gateway, path string, form url.Values) reply {
	t.Helper()
	resp, err := http.PostForm(gateway+path, form)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	r := reply{code: resp.StatusCode}
	r.body, err = io.ReadAll(resp.Body)
	if err != nil {
		t.Fatalf("%s?%v: %v", path, form, err)
	}
	type part struct{ Summary *api.Summary }
	for text := range bytes.Lines(r.body) {
		var record map[string]any
		if r.code != http.StatusOK || json.Unmarshal(text, &record) != nil {
			break
		}
		r.records = append(r.records, record)
		var line api.Line
		var other struct {
			part
			Histogram, Fields part
		}
		if record["id"] != nil {
			err = json.Unmarshal(text, &line)
			r.lines = append(r.lines, line)
		} else {
			err = json.Unmarshal(text, &other)
		}
		if err != nil {
			t.Fatalf("%v: %s", err, text)
		}
		for _, summary := range []*api.Summary{other.Summary, other.Histogram.Summary, other.Fields.Summary} {
			if summary != nil {
				r.summaries = append(r.summaries, *summary)
			}
		}
	}
	return r
}

// summary is the zero value if there is none.
func (r reply) summary() api.Summary { return append(slices.Clip(r.summaries), api.Summary{})[0] }

func (r reply) isComplete() bool {
	return r.code == http.StatusOK && !slices.ContainsFunc(r.summaries, func(s api.Summary) bool { return s.Status != api.Complete })
}

// with returns a copy of a form, with some names and values in turn.
func with(form url.Values, pairs ...string) url.Values {
	changed := url.Values{}
	maps.Copy(changed, form)
	for pair := range slices.Chunk(pairs, 2) {
		changed.Set(pair[0], pair[1])
	}
	return changed
}
