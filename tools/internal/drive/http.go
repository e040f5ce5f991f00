package drive

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/failover"
	"github.com/shardlight/shardlight/internal/base/httpcoding"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

const (
	dialTimeout = 2 * time.Second
	// sendTimeout is how long a sender waits on one gateway before it tries the next.
	sendTimeout = 15 * time.Second
	// replyGrace is how long past its timeout a reply may take before it is given up.
	replyGrace = time.Second
)

// Access says how to reach a store.
type Access struct {
	URLs          []string
	Token, CAFile string
	// Compress sends ingest bodies as zstd.
	Compress bool
	// AcceptEncoding is that header, for reads. It may name zstd, which is the default, and identity.
	AcceptEncoding string
	// Datasets, if not 0, deals the connections that send among the datasets d0, d1 and so on.
	Datasets int
}

// dialect is one store's way to say and answer things.
type dialect interface {
	rules() oracle.Rules
	ingestPath() string
	// reshape turns the generator's JSON lines into the store's.
	reshape(body []byte) []byte
	checkAccepted(reply []byte, lines int) error
	request(q *oracle.Question) (path string, form url.Values)
	// read fills in the answer from a reply with status 200.
	read(a *oracle.Answer, body io.Reader) error
}

// HTTPStore is a Store behind one or more gateways.
type HTTPStore struct {
	Access
	dialect    dialect
	tls        *tls.Config
	client     *http.Client
	turn       atomic.Uint64
	avoidUntil []atomic.Int64
	speeds     *failover.Servers
}

func newHTTPStore(access Access, d dialect) (*HTTPStore, error) {
	if len(access.URLs) == 0 {
		return nil, errors.New("no gateway address")
	}
	s := &HTTPStore{Access: access, dialect: d, avoidUntil: make([]atomic.Int64, len(access.URLs))}
	s.speeds = failover.New(len(access.URLs), s.probe)
	if access.CAFile != "" {
		pem, err := os.ReadFile(access.CAFile)
		if err != nil {
			return nil, err
		}
		s.tls = &tls.Config{RootCAs: x509.NewCertPool()}
		if !s.tls.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no PEM certificate", access.CAFile)
		}
	}
	s.client = s.newClient(64 << 10)
	return s, nil
}

// newClient speaks HTTP/1.1, so that requests never queue behind each other.
func (s *HTTPStore) newClient(readBuffer int) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:     s.tls,
		MaxIdleConnsPerHost: 4096,
		DisableCompression:  true,
		ReadBufferSize:      readBuffer,
	}}
}

// Close drops idle connections.
func (s *HTTPStore) Close() { s.client.CloseIdleConnections() }

func (s *HTTPStore) do(ctx context.Context, client *http.Client, method string, gateway int, path string, header http.Header, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimRight(s.URLs[gateway], "/")+path, body)
	if err != nil {
		return nil, err
	}
	request.Header = header.Clone()
	if s.Token != "" {
		request.Header.Set("Authorization", "Bearer "+s.Token)
	}
	return client.Do(request)
}

func refusal(response *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(response.Body, 300))
	return fmt.Errorf("%s: %q", response.Status, bytes.TrimSpace(text))
}

// Ask gives the gateways a job each in turn, and goes on to the next if one cannot be reached, or is slow.
func (s *HTTPStore) Ask(run context.Context, q oracle.Question, bytesPerSecond int) oracle.Answer {
	return s.askIn(run, s.dialect, q, bytesPerSecond)
}

func (s *HTTPStore) askIn(run context.Context, d dialect, q oracle.Question, bytesPerSecond int) oracle.Answer {
	ctx, cancel := context.WithTimeout(run, q.Timeout+replyGrace)
	defer cancel()
	a := oracle.Answer{Question: q, Sent: now(), Floor: q.From, Rules: s.dialect.rules()}
	err := s.ask(ctx, d, &a, bytesPerSecond)
	if a.Done == 0 {
		a.Done = now()
	}
	if err != nil {
		a.Detail = err.Error()
		if run.Err() != nil {
			a.Status = oracle.Stopped
		} else {
			a.Status = oracle.Failed
		}
	}
	return a
}

func (s *HTTPStore) ask(ctx context.Context, d dialect, a *oracle.Answer, bytesPerSecond int) error {
	path, form := d.request(&a.Question)
	response, err := s.get(ctx, path+"?"+form.Encode(), a)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return failure.Err // without the URL, so that equal failures read the same
	} else if err != nil {
		return err
	}
	httpcoding.Decompress(response)
	defer response.Body.Close()
	if response.StatusCode == http.StatusTooManyRequests {
		a.Status = oracle.Busy
		_, err = io.Copy(io.Discard, response.Body) // so that the connection is kept
		return err
	}
	if response.StatusCode != http.StatusOK {
		return refusal(response)
	}
	return d.read(a, &timedReader{ctx, response.Body, a, bytesPerSecond})
}

// timedReader notes the times of the first and last byte, and paces a slow reader.
type timedReader struct {
	ctx            context.Context
	body           io.Reader
	answer         *oracle.Answer
	bytesPerSecond int
}

func (r *timedReader) Read(p []byte) (int, error) {
	if r.bytesPerSecond > 0 {
		p = p[:min(len(p), r.bytesPerSecond/10+1)]
		if !sleep.For(r.ctx, time.Second*time.Duration(len(p))/time.Duration(r.bytesPerSecond)) {
			return 0, r.ctx.Err()
		}
	}
	n, err := r.body.Read(p)
	if n > 0 && r.answer.FirstByte == 0 {
		r.answer.FirstByte = now()
	}
	if err != nil {
		r.answer.Done = now()
	}
	return n, err
}

type httpSender struct {
	store   *HTTPStore
	client  *http.Client
	gateway int
	dataset string
	// These describe the last Send: when its first attempt began, and the gateway's account of its last.
	ready time.Time
	times api.IngestTimes
}

// shares divides the time since a sender began to prepare its last request, which has been acknowledged.
func shares(to Sender, began time.Time) oracle.Shares {
	s, ok := to.(*httpSender)
	if !ok || s.ready.Before(began) { // A batch with no lines is not sent.
		return oracle.Shares{}
	}
	return oracle.Shares{Preparing: s.ready.Sub(began).Truncate(time.Microsecond), IngestTimes: s.times}
}

// Sender spreads connections evenly over the gateways.
func (s *HTTPStore) Sender(n int) Sender {
	sender := &httpSender{store: s, client: s.newClient(4 << 10), gateway: n % len(s.URLs)}
	if s.Datasets > 0 {
		sender.dataset = fmt.Sprint("d", n%s.Datasets)
	}
	return sender
}

func (s *httpSender) Close() { s.client.CloseIdleConnections() }

var compressor = sync.OnceValue(func() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)) // fails only on a bad option
	return encoder
})

func (s *httpSender) Send(ctx context.Context, key string, body []byte, lines int) (retries int, err error) {
	header := http.Header{"Content-Type": {"application/x-ndjson"}, "Idempotency-Key": {key}}
	if s.dataset != "" {
		header.Set("X-Scope-OrgID", s.dataset)
	}
	body = s.store.dialect.reshape(body)
	if s.store.Compress {
		body = compressor().EncodeAll(body, make([]byte, 0, len(body)/4))
		header.Set("Content-Encoding", "zstd")
	}
	s.ready = time.Now()
	for ; ; retries++ {
		pause, err := s.attempt(ctx, header, body, lines)
		if pause == 0 {
			return retries, err
		}
		s.gateway = (s.gateway + 1) % len(s.store.URLs)
		if !sleep.For(ctx, pause+rand.N(pause/2)) {
			return retries, fmt.Errorf("%w, after %w", ctx.Err(), err)
		}
	}
}

// attempt returns how long to pause before the next, or 0 if there should be none.
func (s *httpSender) attempt(ctx context.Context, header http.Header, body []byte, lines int) (time.Duration, error) {
	const shortPause = 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	gateway := s.gateway
	if s.store.speeds.Avoided(gateway) {
		gateway = s.store.nextGateway()
	}
	s.store.speeds.Watch(ctx, gateway, func(int) {}) // A write is left to finish.
	response, err := s.store.do(inFullPackets(ctx), s.client, http.MethodPost, gateway, s.store.dialect.ingestPath(), header, bytes.NewReader(body))
	if _, distrusted := errors.AsType[*tls.CertificateVerificationError](err); distrusted {
		return 0, err
	} else if err != nil {
		return shortPause, err
	}
	defer response.Body.Close()
	switch code := response.StatusCode; {
	case code == http.StatusOK:
		reply, err := io.ReadAll(response.Body)
		if err != nil {
			return shortPause, err
		}
		s.times = api.ParseIngestTimes(response.Header.Get(api.ServerTimingHeader))
		return 0, s.store.dialect.checkAccepted(reply, lines)
	case code == http.StatusTooManyRequests || code == http.StatusRequestTimeout || code >= 500:
		seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
		return max(shortPause, time.Duration(seconds)*time.Second), refusal(response)
	}
	return 0, refusal(response)
}
