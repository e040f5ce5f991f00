package drive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/named"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// Shardlight returns the cluster behind some gateways.
func Shardlight(access Access) (*HTTPStore, error) { return newHTTPStore(access, &shardlight{}) }

// Describe asks a Shardlight cluster for its layout. From then on, every
// summary must account for its shards, and for no others but those added since. Call it before any Ask.
func (s *HTTPStore) Describe(ctx context.Context) (cluster api.Cluster, err error) {
	for gateway := range s.URLs {
		cluster, err = s.describe(ctx, gateway)
		if err == nil {
			s.dialect = &shardlight{shards: s.newShardCount(ctx, len(cluster.Shards)), matching: s.matching(ctx, gateway), overview: s.hasOverview(ctx, gateway)}
			break
		}
	}
	return cluster, err
}

func (s *HTTPStore) describe(ctx context.Context, gateway int) (cluster api.Cluster, err error) {
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	response, err := s.do(ctx, s.client, http.MethodGet, gateway, "/api/v1/cluster", http.Header{}, nil)
	if err != nil {
		return cluster, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return cluster, refusal(response)
	}
	err = json.NewDecoder(response.Body).Decode(&cluster)
	return cluster, err
}

// matching tells the first release from the later ones, which refuse a bad escape in $"...".
// That form of quoting came with the present rules of matching.
func (s *HTTPStore) matching(ctx context.Context, gateway int) oracle.Rules {
	response, err := s.do(ctx, s.client, http.MethodGet, gateway, "/api/v1/parse?q="+url.QueryEscape(`$"\q"`), http.Header{}, nil)
	if err != nil {
		return oracle.Current
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return oracle.FirstRelease
	}
	return oracle.Current
}

type shardlight struct {
	shards   *shardCount // nil until Describe
	matching oracle.Rules
	overview bool
}

func (s *shardlight) rules() oracle.Rules { return s.matching }

func (*shardlight) reshape(body []byte) []byte { return body }

func (*shardlight) ingestPath() string { return "/api/v1/ingest" }

func (*shardlight) checkAccepted(reply []byte, lines int) error {
	var got api.Accepted
	if err := json.Unmarshal(reply, &got); err != nil || got.Accepted+got.Dropped != lines {
		return fmt.Errorf("sent %d lines, and the reply was %.200q", lines, reply)
	}
	return nil
}

func timeText(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }

func (*shardlight) request(q *oracle.Question) (string, url.Values) {
	form := url.Values{"q": {q.Filter.String()}, "from": {timeText(q.From)}, "to": {timeText(q.To)}, "timeout": {q.Timeout.String()}}
	if q.Top > 0 {
		form.Set("field", q.By)
		form.Set("limit", strconv.Itoa(q.Top))
	}
	if q.Top > 0 || q.Names {
		return "/api/v1/fields", form
	}
	if q.Newest > 0 {
		form.Set("newest", strconv.Itoa(q.Newest))
		form.Set("trace", "true") // as the page does
	}
	if q.Descending {
		form.Set("order", "desc")
	}
	if q.Step > 0 {
		form.Set("step", q.Step.String())
	}
	if q.By != "" {
		form.Set("by", q.By)
	}
	if q.Count {
		return "/api/v1/count", form
	}
	return "/api/v1/search", form
}

var shardlightLines = format{
	member: func(l *parsed, object, name, value string) {
		switch {
		case object == "fields":
			l.Fields = append(l.Fields, line.Field{Name: name, Value: value})
		case name == "id":
			l.id = value
		case name == "time":
			l.time = value
		case name == "message":
			l.Message = value
		}
	},
	inOrder: func(a, b key) bool { return a.time < b.time || a.time == b.time && a.id < b.id },
}

func (s *shardlight) read(a *oracle.Answer, body io.Reader) error {
	if a.Top > 0 || a.Names {
		return s.readFields(a, body)
	}
	if a.Count {
		return s.readCount(a, body)
	}
	lines := shardlightLines
	if a.Descending {
		lines.inOrder = func(a, b key) bool { return shardlightLines.inOrder(b, a) }
	}
	text, err := readLines(a, body, lines)
	if err != nil {
		return err
	}
	var trailer api.Trailer
	if json.Unmarshal([]byte(text), &trailer) != nil || trailer.Summary == nil {
		return errors.New("the reply has no summary")
	}
	if trailer.Summary.Lines != a.Lines {
		a.Flaw = cmp.Or(a.Flaw, fmt.Sprintf("%d lines, but the summary says %d", a.Lines, trailer.Summary.Lines))
	}
	s.readSummary(a, trailer.Summary)
	return nil
}

func (s *shardlight) readCount(a *oracle.Answer, body io.Reader) error {
	text, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	var count api.Count
	if err := json.Unmarshal(text, &count); err != nil {
		return err
	}
	a.Lines = count.Total
	if a.Step == 0 && a.By == "" {
		count.Buckets = []api.Bucket{{Count: count.Total}}
	}
	for _, b := range count.Buckets {
		value := ""
		if b.Value != nil {
			value = *b.Value
		}
		addBucket(a, b.Time, value, b.Count)
	}
	s.readSummary(a, &count.Summary)
	return nil
}

func addBucket(a *oracle.Answer, start time.Time, value string, count int64) {
	if a.Step > 0 && start.UnixNano()%int64(a.Step) != 0 {
		a.Flaw = fmt.Sprintf("a bucket starts at %v, which is no multiple of %v", start, a.Step)
	}
	a.Buckets = append(a.Buckets, oracle.Bucket{BucketKey: oracle.BucketKey{Step: a.StepAt(start.UnixNano()), Value: value}, Count: count})
}

func (s *shardlight) readSummary(a *oracle.Answer, summary *api.Summary) {
	a.Status = oracle.Status(summary.Status)
	a.ShardRequests, a.Hedges, a.BytesFromShards = summary.Stats.ShardRequests, summary.Stats.Hedges, summary.Stats.BytesFromShards
	a.Shards = len(summary.Answered) + len(summary.Missing)
	a.SecondRound = a.ShardRequests-a.Hedges-summary.Stats.Failovers > a.Shards
	a.Path = summary.Stats.Path
	for _, missing := range summary.Missing {
		a.Detail = missing.Reason
	}
	shards, eachOnce := named.Shards(summary.Answered, summary.Missing, func(m api.Missing) int { return m.Shard })
	eachOnce = eachOnce && (s.shards == nil || s.shards.allows(shards))
	want := oracle.Complete
	if len(summary.Missing) > 0 {
		want = oracle.Partial
	}
	emptyList := (a.Top > 0 || a.Names) && a.Lines == 0 && len(a.Listed)+len(a.Buckets) == 0
	if a.Status == oracle.Busy && emptyList && len(summary.Answered) == 0 {
		want = oracle.Busy // A busy cluster leaves an overview's field lists out.
	}
	if !eachOnce {
		a.Flaw = cmp.Or(a.Flaw, "the summary does not name each shard once")
	} else if a.Status != want {
		a.Flaw = cmp.Or(a.Flaw, fmt.Sprintf("the status is %q, with %d shards missing", a.Status, len(summary.Missing)))
	}
}

// RequestText is the path and query that ask Shardlight a question.
func RequestText(q *oracle.Question) string {
	path, form := new(shardlight).request(q)
	return path + "?" + form.Encode()
}
