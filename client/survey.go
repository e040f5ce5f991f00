package client

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
)

// A silent gateway may be frozen, or may be far away in another cluster, and no wait tells which. But a gateway that
// has answered knows the addresses of its own cluster's gateways, so the survey need not wait for any of those.

// vouchAfter is how long the other gateways have to speak for themselves, once one has answered.
const vouchAfter = 20 * time.Millisecond

// awaited is a gateway that the survey is waiting for.
type awaited struct {
	// ctx ends once the gateway has replied, has failed or has been vouched for, or the survey's patience has run out.
	ctx    context.Context
	settle context.CancelFunc

	mu sync.Mutex
	// addresses has the host and port in its URL, and each address that was dialled for them.
	addresses []string
}

func (a *awaited) dialling(_, address string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.addresses = append(a.addresses, address)
}

func (a *awaited) knownAs() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Compact(slices.Clone(a.addresses))
}

// survey probes every gateway, which notes its cluster, and then closes done.
func (c *Client) survey(ctx context.Context, patience time.Duration, done chan<- struct{}) {
	defer close(done)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	all := make([]*awaited, len(c.gateways))
	for i, gateway := range c.gateways {
		u, _ := url.Parse(gateway) // New has checked it.
		all[i] = &awaited{addresses: []string{u.Host}}
		all[i].ctx, all[i].settle = context.WithCancel(ctx)
	}
	for i, gateway := range c.gateways {
		go func() {
			_, err := c.probe(httptrace.WithClientTrace(all[i].ctx, &httptrace.ClientTrace{ConnectStart: all[i].dialling}), gateway)
			all[i].settle()
			if err != nil { // A gateway that is down has no cluster to name.
				return
			}
			select {
			case <-ctx.Done():
			case <-time.After(vouchAfter):
				c.askToVouch(ctx, gateway, all)
			}
		}()
	}
	for _, gateway := range all {
		<-gateway.ctx.Done()
	}
}

// askToVouch ends the wait for each gateway that the voucher lists as one of its own cluster's.
// The client notes no cluster for such a gateway, so it is still checked when it is first used.
func (c *Client) askToVouch(ctx context.Context, voucher string, all []*awaited) {
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, voucher+probePath, nil)
	if err != nil {
		return
	}
	for _, gateway := range all {
		if gateway.ctx.Err() == nil {
			req.Header[api.GatewaysHeader] = append(req.Header[api.GatewaysHeader], gateway.knownAs()...)
		}
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return
	}
	resp.Body.Close()
	own := api.GatewayAddresses(resp.Header)
	for _, gateway := range all {
		if slices.ContainsFunc(gateway.knownAs(), func(address string) bool { return slices.Contains(own, address) }) {
			gateway.settle()
		}
	}
}
