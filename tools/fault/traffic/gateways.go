package traffic

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/tools/fault/history"
)

// gateways makes single HTTP exchanges. Package client would not do: it fails
// over and retries by itself, and the record needs every attempt.
type gateways struct {
	urls  []string
	token string
	http  *http.Client
}

// NewHTTP returns a client that trusts the gateways.
func NewHTTP(access client.Config) (*http.Client, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: 4096, IdleConnTimeout: time.Minute, ReadBufferSize: 32 << 10, DisableCompression: true}
	if access.CAFile != "" {
		pem, err := os.ReadFile(access.CAFile)
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool(), ClientSessionCache: tls.NewLRUClientSessionCache(0)}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no PEM certificate", access.CAFile)
		}
	}
	return &http.Client{Transport: transport}, nil
}

func newGateways(access client.Config) (*gateways, error) {
	trusting, err := NewHTTP(access)
	if err != nil {
		return nil, err
	}
	g := &gateways{token: access.Token, http: trusting}
	for _, url := range access.URLs {
		g.urls = append(g.urls, strings.TrimRight(url, "/"))
	}
	return g, nil
}

type request struct {
	gateway int
	url     string
	// body makes it a POST.
	body []byte
	key  string
	// header has further headers, which may replace the token.
	header http.Header
	// patience is when to give up.
	patience time.Duration
	// read takes the reply.
	read func(code int, body io.Reader) error
}

// exchange is not cancelled at the end of a run: the reply belongs in the record.
func (t *Traffic) exchange(r request) history.Exchange {
	x := history.Exchange{Gateway: r.gateway}
	var written atomic.Int64
	ctx, cancel := context.WithTimeout(context.Background(), r.patience)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { written.Store(int64(t.Now())) }})
	x.From = t.Now()
	err := t.gateways.do(ctx, r, &x)
	x.To, x.Written = t.Now(), time.Duration(written.Load())
	if err != nil {
		x.Error = err.Error()
	}
	return x
}

func (g *gateways) do(ctx context.Context, r request, x *history.Exchange) error {
	method := http.MethodGet
	if r.body != nil {
		method = http.MethodPost
	}
	req, err := http.NewRequestWithContext(ctx, method, r.url, bytes.NewReader(r.body))
	if err != nil {
		return err
	}
	if r.key != "" {
		req.Header.Set("Idempotency-Key", r.key)
		req.GetBody = nil // or net/http would repeat it unrecorded
	}
	if g.token != "" {
		req.Header.Set("Authorization", "Bearer "+g.token)
	}
	maps.Copy(req.Header, r.header)
	resp, err := g.http.Do(req)
	if err != nil {
		return errors.Unwrap(err) // without the URL
	}
	defer resp.Body.Close()
	x.Code, x.RetryAfter = resp.StatusCode, resp.Header.Get("Retry-After")
	return r.read(resp.StatusCode, resp.Body)
}

// refusal turns an unwanted reply into an error.
func refusal(body io.Reader) error {
	text, err := io.ReadAll(io.LimitReader(body, 1000))
	return errors.Join(errors.New(strings.TrimSpace(string(text))), err)
}
