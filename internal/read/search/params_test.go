package search

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/merge"
)

func TestBadRequestsSayWhatIsWrong(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 1})
	r.fill(5, "a line")
	_, page := r.search("newest", 1)
	refused := func(endpoint, want string, params ...any) {
		t.Helper()
		status, body := r.get(endpoint, params...)
		var e api.Error
		if err := json.Unmarshal(body, &e); err != nil || status != http.StatusBadRequest || !strings.Contains(e.Error, want) {
			t.Errorf("%v: got %d %s, want %q", params, status, body, want)
		}
	}
	refused("search", "closes nothing", "q", "a )")
	refused("search", "newest must be", "newest", 0)
	refused("search", "oldest must be", "oldest", "ten")
	refused("search", "not both", "newest", 1, "oldest", 1)
	refused("search", "asc or desc", "order", "up")
	refused("search", "timeout must be", "timeout", "5")
	refused("search", "at most 1h", "timeout", "2h")
	refused("search", "from must be", "from", "yesterday")
	refused("search", "from must be", "from", "-5m")
	refused("search", "%2B", "from", "2027-01-05T10:00:00 01:00")
	refused("search", "from is after to", "from", "1m", "to", "2m")
	refused("search", "give a from", "from", "", "to", "2h")
	refused("search", "cut short", "newest", 1, "cursor", page.Next[:len(page.Next)-2])
	refused("search", "another search", "oldest", 1, "cursor", page.Next)
	refused("search", "another search", "newest", 1, "q", "line", "cursor", page.Next)
	refused("count", "step must be", "step", "0s")
	refused("count", "give a step", "by", "time")
	refused("count", "by may be 1024 bytes", "by", strings.Repeat("x", 1025))
	for name, most := range map[string]int{"field": 1024, "prefix": 32768} { // Only package explore has calls that take them.
		c := Call{Form: url.Values{name: {strings.Repeat("x", most+1)}}}
		if err := c.checkParameters(); err == nil || !strings.Contains(err.Error(), fmt.Sprint(name, " may be ", most, " bytes")) {
			t.Errorf("a long %s: %v", name, err)
		}
	}
}

func TestPostedFormAndFarRanges(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	r.save([]line.Record{{Time: -5, Message: "before 1970"}, {Time: at(0), Message: "today"}}, 0, 0)
	form := url.Values{"from": {"0001-01-01T00:00:00Z"}, "to": {"9999-01-01T00:00:00+02:00"}, "timeout": {"1m"}, "newest": {"99999999999"}}
	response, err := http.PostForm(r.url+"/api/v1/search", form)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if lines, s := r.parse(body); len(lines) != 2 || lines[0].Time.UnixNano() != -5 || s.Next != "" {
		t.Errorf("%s", body)
	}
	if c := r.count("from", form.Get("from"), "step", "1d"); len(c.Buckets) != 2 || c.Buckets[0].Time.Unix() != -86400 {
		t.Errorf("%+v", c)
	}

	response, err = http.Post(r.url+"/api/v1/search", "application/json", strings.NewReader(`{"q":"today"}`))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("a JSON body was ignored: %s", response.Status)
	}
}

func TestEmptyRangeIsComplete(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	r.fill(5, "a line")
	if lines, s := r.search("to", rfc(at(0))); len(lines) != 0 || s.Status != api.Complete || s.Next != "" {
		t.Errorf("%+v", s)
	}
}

func FuzzCursor(f *testing.F) {
	first := firstCursor("q", merge.Descending, 1, 2)
	first.gaps.add(77)
	f.Add(first.String())
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := parseCursor(text, "q", merge.Descending); err == nil {
			if again, err := parseCursor(c.String(), "q", merge.Descending); err != nil || again.position != c.position || again.hasGap(77) != c.hasGap(77) {
				t.Errorf("%+v came back as %+v, %v", c, again, err)
			}
		}
	})
}

func TestCopiesOfAQuestionAreReserved(t *testing.T) {
	c := &Call{name: "overview", Shards: 600, planBytes: 10_000, Form: url.Values{"field": {"host", "level"}}}
	if got := c.questionBytes(); got < 4*600*10_000 {
		t.Errorf("%d bytes are reserved", got)
	}
}

func TestStagesKeepASentLevelOnlyOnceEveryNodeCan(t *testing.T) {
	t.Parallel()
	for version, want := range map[shardmap.ClusterVersion]int{shardmap.VersionListedGateways: 0, shardmap.VersionReceipts: 1} {
		r := newRig(t, rigConfig{shards: 1, editMap: func(m *shardmap.Map) { m.ClusterVersion = version }})
		payload := line.Field{Name: "payload", Value: `{"level":"critical"}`}
		r.save([]line.Record{{Time: at(0), Fields: []line.Field{payload}}, {Time: at(1), Fields: []line.Field{{Name: "level", Value: "info"}, payload}}}, 0, 0)
		if lines, summary := r.search("q", "* | json payload | where level_original:critical"); len(lines) != want || summary.Status != api.Complete {
			t.Errorf("at version %d: %d lines, %+v", version, len(lines), summary)
		}
	}
}
