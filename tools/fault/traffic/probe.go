package traffic

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/tools/fault/history"
)

// watchStalls records when this process was not run, which tells a late reply
// from a frozen machine.
func (t *Traffic) watchStalls(ctx context.Context) {
	const tick, noticeable = 5 * time.Millisecond, 10 * time.Millisecond
	for last := t.Now(); sleep.For(ctx, tick); {
		now := t.Now()
		if now-last > tick+noticeable {
			t.AddSpan(history.Span{Kind: history.Stall, Period: history.Period{From: last + tick, To: now}})
		}
		last = now
	}
}

// watchGateway records when a gateway fails to answer a trivial request. That is
// all that is known of a gateway's faults when they come from outside.
func (t *Traffic) watchGateway(ctx context.Context, gateway int) {
	const tick, slow = 50 * time.Millisecond, 100 * time.Millisecond
	for sleep.For(ctx, tick) {
		if x := t.probe(t.gateways.urls[gateway] + "/healthz"); x.Error != "" || x.Length() > slow {
			t.AddSpan(history.Span{Kind: history.GatewaySilent, Gateway: gateway, Period: history.Period{From: x.From - tick, To: x.To}})
		}
	}
}

func (t *Traffic) probe(url string) history.Exchange {
	return t.exchange(request{url: url, patience: time.Second, read: func(_ int, body io.Reader) error {
		_, err := io.Copy(io.Discard, body)
		return err
	}})
}

// Ready reports whether the member at that URL says that it is.
func (t *Traffic) Ready(url string) bool { return t.probe(url+"/ready").Code == http.StatusOK }

// Metric adds up the series of one name at the member with that URL. It is 0 if there is no answer.
func (t *Traffic) Metric(url, name string) (sum float64) {
	t.exchange(request{url: url + "/metrics", patience: time.Second, read: func(_ int, body io.Reader) error {
		lines := bufio.NewScanner(body)
		for lines.Scan() {
			if text := lines.Text(); strings.HasPrefix(text, name+" ") || strings.HasPrefix(text, name+"{") {
				value, _ := strconv.ParseFloat(text[strings.LastIndexByte(text, ' ')+1:], 64) // a cut-off line adds nothing
				sum += value
			}
		}
		return lines.Err()
	}})
	return sum
}

// Serving reports whether every gateway saves a line, and answers completely
// about the present moment. The requests are recorded like any others.
func (t *Traffic) Serving() bool {
	for gateway := range t.gateways.urls {
		now := t.Wall(t.Now())
		q := history.Question{Since: now, Until: now + int64(time.Second), Timeout: usualTimeout}
		if t.read(gateway, &history.Read{Question: q, Chain: t.newChain()}).Status != api.Complete {
			return false
		}
		if b := t.newBatch(t.random(), 1, true, false); !t.write(b, t.Body(b), gateway).OK() {
			return false
		}
	}
	return true
}
