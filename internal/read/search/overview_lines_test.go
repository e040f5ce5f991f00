package search

import (
	"net/url"
	"testing"

	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// sentParts is a Sink that keeps all that it is sent.
type sentParts []byte

func (*sentParts) Begin(Head) {}

func (s *sentParts) Send(part []byte, _ bool) error {
	*s = append(*s, part...)
	return nil
}

func TestAnOverviewsLinesAreSentBeforeAnythingElseIsAwaited(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 3}, func(t *testing.T, r *rig) {
		r.fill(10, "a line")
		var sent sentParts
		form := url.Values{"from": {rfc(at(0))}, "to": {rfc(at(1e9))}}
		refusal := r.service.Run(t.Context(), Request{Name: "overview", Form: form, Budget: scatter.Budget{Arrival: fanout.Now()}}, &sent, func(c *Call) error {
			o, err := c.ParseOverview()
			if err != nil {
				return err
			}
			if err := o.Admit(c, 0); err != nil {
				return err
			}
			return o.Run(func() error {
				if lines, _ := r.parse(sent); len(lines) != 30 {
					t.Errorf("%d lines have been sent", len(lines))
				}
				return nil
			})
		})
		if refusal != nil {
			t.Fatal(refusal.Err)
		}
	})
}
