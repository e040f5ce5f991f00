package remote

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"unicode"

	"github.com/klauspost/compress/zstd"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/httpcoding"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// These bound what one remote can cost this gateway.
const (
	maxOpenRequests = 256
	maxReadingBytes = 8 * msg.MaxSourceBytes
	maxRefusalBytes = 256 << 10 // A busy summary names every shard.
	maxTextBytes    = 500
	maxShards       = 1 << 16
)

var (
	// ErrBusy is the error of a remote whose gateways have all refused a round for now.
	ErrBusy = errors.New("the cluster is busy")

	errSilent   = errors.New("the cluster did not answer in time")
	errTooLarge = errors.New("the cluster sent more than it may")
	errStranger = errors.New("the cluster's reply is not that of a Shardlight gateway")
)

// Refusal is a remote's answer to a question that it finds wrong or forbidden. Its other gateways would say the same.
type Refusal struct {
	Cluster string
	Status  int // 400 or 403
	Text    string
}

func (r *Refusal) Error() string { return "the cluster " + r.Cluster + " refused: " + r.Text }

// exchange posts body to a gateway, or probes it if that is nil. It returns the body of a reply with the status 200.
// Callers who may not see the settings see its errors, so they have no address.
func (l *link) exchange(ctx context.Context, g *gateway, body []byte, lastResort bool) ([]byte, error) {
	method, limit := http.MethodPost, msg.MaxSourceBytes
	if body == nil {
		method, limit = http.MethodGet, maxRefusalBytes
	}
	resp, err := l.send(ctx, g, method, msg.SourcePath, body, lastResort)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	data, err := l.readBody(resp.Body, limit)
	if err != nil {
		return nil, err
	}
	l.set.metrics.receivedBytes.WithLabelValues(l.name).Add(float64(len(data)))
	if resp.Header.Get("Content-Encoding") != httpcoding.Zstd {
		return data, nil
	}
	data, err = unpacker().DecodeAll(data, nil)
	if err != nil {
		return nil, errors.New("the cluster's reply is damaged, or larger than it may be")
	}
	return data, nil
}

// send returns a response only if its status is 200. The caller closes its body.
func (l *link) send(ctx context.Context, g *gateway, method, path string, body []byte, lastResort bool) (*http.Response, error) {
	transport, token, err := l.files.current()
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, method, g.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, errors.New("the cluster's URL cannot be used")
	}
	req.Header.Set("Content-Type", msg.SourceMediaType)
	if path != msg.SourceTailPath { // The transport unpacks a stream as it comes.
		req.Header.Set("Accept-Encoding", httpcoding.Zstd) // Fewer bytes save a round trip while TCP starts slowly.
	}
	req.Header["Idempotency-Key"] = nil // It is not sent. It lets the transport repeat a request whose kept connection had been closed.
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	if lastResort {
		req.Header.Set(api.LastResortHeader, "true")
	}
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return nil, failure(err)
	}
	if resp.Header.Get(api.SlowHeader) != "" {
		l.avoid(g)
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		text, _ := l.readBody(resp.Body, maxRefusalBytes) // The status says enough.
		return nil, l.refusal(resp.StatusCode, text)
	}
	return resp, nil
}

// unpacker takes whole replies, a few at a time. A decoder for each open request would let a slow remote hold a window in every one.
var unpacker = sync.OnceValue(func() *zstd.Decoder {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(msg.MaxSourceBytes)) // fails only on a bad option
	return d
})

func (l *link) readBody(body io.Reader, limit int) ([]byte, error) {
	const stepBytes = 32 << 10
	var data bytes.Buffer
	defer func() { l.readingBytes.Add(-int64(data.Len())) }()
	for {
		n, err := data.ReadFrom(io.LimitReader(body, stepBytes))
		switch reading := l.readingBytes.Add(n); {
		case err != nil:
			return nil, failure(err)
		case data.Len() > limit || reading > maxReadingBytes:
			return nil, errTooLarge
		case n < stepBytes:
			return data.Bytes(), nil
		}
	}
}

func failure(err error) error {
	if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		return errSilent
	}
	if network, ok := errors.AsType[*net.OpError](err); ok {
		err = network.Err
	}
	if lookup, ok := errors.AsType[*net.DNSError](err); ok {
		err = errors.New(lookup.Err)
	}
	return fmt.Errorf("the cluster cannot be reached: %s", tame(err.Error()))
}

func (l *link) refusal(status int, body []byte) error {
	var said api.Error
	if json.Unmarshal(body, &said) != nil || said.Error == "" {
		said.Error = fmt.Sprintf("HTTP %d", status)
	} else if status == http.StatusBadRequest || status == http.StatusForbidden {
		return &Refusal{Cluster: l.name, Status: status, Text: tame(said.Error)}
	}
	switch status {
	case http.StatusTooManyRequests:
		return ErrBusy
	case http.StatusUnauthorized:
		return fmt.Errorf("the cluster does not accept this gateway's token_file: %s", tame(said.Error))
	case http.StatusNotFound, http.StatusMethodNotAllowed:
		return errors.New("the cluster does not answer other clusters, as releases do from 0.7.0: upgrade it, or correct its urls")
	}
	return fmt.Errorf("the cluster failed: %s", tame(said.Error))
}

// tame makes another cluster's words fit for a terminal and a log.
func tame(text string) string {
	text = strings.ToValidUTF8(text[:min(len(text), maxTextBytes)], "")
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}

func checkIdentity(clusterID string, shards int) error {
	if clusterID == "" || len(clusterID) > maxTextBytes || shards < 1 || shards > maxShards {
		return errStranger
	}
	return nil
}

// decodeReply refuses a verdict that cannot be the cluster's.
func decodeReply(data []byte) (*msg.SourceReply, error) {
	reply, err := msg.DecodeSourceReply(data)
	if err != nil {
		return nil, err
	}
	const maxHints = 16
	if len(reply.Missing) > maxShards {
		return nil, errTooLarge
	}
	for i, missing := range reply.Missing {
		if missing.Shard < 0 || missing.Shard >= maxShards || missing.Reason == "" {
			return nil, errStranger
		}
		reply.Missing[i].Reason = tame(missing.Reason)
	}
	reply.Hints = reply.Hints[:min(len(reply.Hints), maxHints)]
	for i, hint := range reply.Hints {
		reply.Hints[i] = tame(hint)
	}
	return reply, checkIdentity(reply.ClusterID, reply.Shards)
}
