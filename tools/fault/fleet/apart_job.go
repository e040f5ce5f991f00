package fleet

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/tools/fault/traffic"
)

const pageLines = 500

// pageForm is what the web page asks.
func pageForm(query string, from, to time.Time) url.Values {
	return url.Values{
		"q": {query}, "from": {from.Format(time.RFC3339)}, "to": {to.Format(time.RFC3339)}, "timeout": {"10s"}, "newest": {fmt.Sprint(pageLines)},
		"step": {(to.Sub(from) / 60).String()}, "by": {"level"}, "names": {"1000"}, "field": {"service", "host"}, "values": {"50"},
	}
}

// gateway gives whole replies, so that a job's time has no decoding in it.
type gateway struct {
	access client.Config
	http   *http.Client
}

func newGateway(access client.Config) (gateway, error) {
	h, err := traffic.NewHTTP(access)
	return gateway{access, h}, err
}

func (g gateway) overview(ctx context.Context, form url.Values, cluster string) ([]byte, error) {
	target := g.access.URLs[0] + "/api/v1/overview?" + form.Encode()
	if cluster != "" {
		target += "&cluster=" + cluster
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+g.access.Token)
	resp, err := g.http.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}

// digest is the part of an overview that two clusters' must add up to.
type digest struct {
	lines  []api.Line
	counts map[string]int64
}

func (d *digest) add(reply []byte) error {
	for record := range bytes.Lines(reply) {
		var trailer api.Trailer
		if l, err := api.ParseLine(record); err == nil && l.ID != "" {
			d.lines = append(d.lines, l)
			continue
		}
		summary, err := new(api.Summary), json.Unmarshal(record, &trailer)
		switch {
		case trailer.Summary != nil:
			summary = trailer.Summary
		case trailer.Histogram != nil:
			summary = &trailer.Histogram.Summary
			for _, b := range trailer.Histogram.Buckets {
				d.counts[fmt.Sprint(b.Time, *cmp.Or(b.Value, new("")))] += b.Count
			}
		case trailer.Fields != nil:
			summary = &trailer.Fields.Summary
			d.counts[trailer.Fields.Field] += trailer.Fields.Total
		}
		if err != nil || summary.Status != api.Complete {
			return fmt.Errorf("a reply is not complete: %.500s", record)
		}
	}
	return nil
}

// checkSum compares the lines, the histogram, and the totals of the fields.
func checkSum(eu, us, both []byte) error {
	want, got := digest{counts: map[string]int64{}}, digest{counts: map[string]int64{}}
	if err := cmp.Or(want.add(eu), want.add(us), got.add(both)); err != nil {
		return err
	}
	slices.SortFunc(want.lines, func(a, b api.Line) int { return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(b.ID, a.ID)) })
	same := func(a, b api.Line) bool {
		return a.ID == b.ID && a.Message == b.Message && maps.Equal(a.Fields, b.Fields)
	}
	if !slices.EqualFunc(got.lines, want.lines[:min(len(want.lines), pageLines)], same) || !maps.Equal(got.counts, want.counts) {
		return fmt.Errorf("the answer of both clusters is not the sum of theirs: %d lines of %d, and %v for %v", len(got.lines), len(want.lines), got.counts, want.counts)
	}
	return nil
}
