// Package client is the Go client of a Shardlight cluster.
//
// A Client knows one or more gateways. It keeps to one for as long as that one
// works, and moves to the next when it dies, falls silent or is far slower. A request is sent
// to a second gateway only if repeating it is harmless: any read, an ingest
// with a key, and any request that never reached the first.
//
// A read whose gateway shows no sign of life for a quarter of its timeout moves
// to one that does. If none does, it fails a second after its timeout, or two
// seconds with several gateways.
//
// A partial or busy answer is not an error. Look at the summary's Status.
package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/base/failover"
)

// DefaultURL is where "shardlight up" puts its first gateway.
const DefaultURL = "http://127.0.0.1:7480"

// Config says how to reach a cluster.
type Config struct {
	// URLs lists gateways of one cluster, in the order to try them. Requests fail with ErrSeveralClusters if they are not.
	// The default is DefaultURL.
	URLs []string
	// Token is sent as a bearer token: over HTTPS, or to a loopback address.
	Token string
	// CAFile names a PEM file of the authorities to trust in place of the system's.
	CAFile string
	// Dataset names the dataset that Ingest writes, and those that reads cover, with commas between.
	// Without it, reads cover all that the token may read.
	Dataset string
	// Cluster names the clusters that reads cover, with commas between, or is "*" for all that the token may read.
	// Without it, reads cover the gateways' own. Ingest and deletes never leave that.
	Cluster string
}

// Client talks to a cluster's gateways. It is safe for concurrent use.
type Client struct {
	gateways []string // base URLs, with no trailing slash
	token    string
	dataset  string
	cluster  string
	http     *http.Client
	current  atomic.Int32 // the index of the gateway to try first
	speeds   *failover.Servers
	clusters clusters

	lastProbeTimeout time.Duration
}

// New checks the configuration. It makes no connection.
func New(config Config) (*Client, error) {
	c := &Client{token: config.Token, dataset: config.Dataset, cluster: config.Cluster, lastProbeTimeout: defaultLastProbeTimeout}
	if len(config.URLs) == 0 {
		config.URLs = []string{DefaultURL}
	}
	for _, raw := range config.URLs {
		u, err := url.Parse(strings.TrimSpace(raw))
		if err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") || u.RawQuery != "" || u.Fragment != "" {
			return nil, fmt.Errorf("%q is not a gateway's URL, such as %s", raw, DefaultURL)
		}
		if u.User != nil {
			return nil, fmt.Errorf("%s: a gateway takes a token, not a name and password", u.Redacted())
		}
		if c.token != "" && u.Scheme == "http" && !isLoopback(u.Hostname()) {
			return nil, fmt.Errorf("%s would carry the token unencrypted: use https", u)
		}
		c.gateways = append(c.gateways, strings.TrimRight(u.String(), "/"))
	}

	c.clusters.ids = make([]string, len(c.gateways))
	c.speeds = failover.New(len(c.gateways), func(ctx context.Context, i int) (time.Duration, error) { return c.probe(ctx, c.gateways[i]) })

	transport := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         (&net.Dialer{Timeout: 10 * time.Second}).DialContext,
		TLSHandshakeTimeout: 10 * time.Second,
		IdleConnTimeout:     time.Minute,
		MaxIdleConnsPerHost: 256,
		ReadBufferSize:      64 << 10,
	}
	if config.CAFile != "" {
		pem, err := os.ReadFile(config.CAFile)
		if err != nil {
			return nil, fmt.Errorf("reading the certificate authority: %w", err)
		}
		roots := x509.NewCertPool()
		if !roots.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no PEM certificate", config.CAFile)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: roots}
	}
	c.http = &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return c, nil
}

// Close drops the client's idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

func isLoopback(host string) bool {
	addr, err := netip.ParseAddr(host)
	return host == "localhost" || (err == nil && addr.IsLoopback())
}
