package intake

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/scan"
	apiparams "github.com/shardlight/shardlight/internal/model/params"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
)

// upload is a body that has not been read yet.
type upload struct {
	sender   string
	body     io.Reader
	length   int // -1 if unknown
	encoding string
	limit    int
	// snappyInside says that protobuf may be under snappy as well as under the encoding.
	snappyInside bool
	// mayBePlain says that JSON may come uncompressed despite the encoding, which some of Loki's clients always set.
	mayBePlain bool
}

// firstFieldTag starts a push request in plain protobuf. Under snappy that byte
// would give a length of ten, which is too short for a line.
const firstFieldTag = 0x0a

// uploadOf describes an ordinary HTTP request's body.
func (s *Service) uploadOf(w http.ResponseWriter, r *http.Request, limit int) upload {
	encoding := strings.ToLower(strings.TrimSpace(r.Header.Get("Content-Encoding")))
	if encoding == "identity" {
		encoding = ""
	}
	return upload{sender: s.config.Caller(r.Context()), body: newPacedReader(w, r), length: int(r.ContentLength), encoding: encoding, limit: limit}
}

// take saves a request's lines, and returns how many there were.
func (s *Service) take(w http.ResponseWriter, r *http.Request, u upload, j *job) (int, *refusal) {
	var lines int
	var err error
	arrival := time.Now()
	inTurns := func(body io.Reader) io.Reader {
		return &turnReader{Reader: body, ctx: r.Context(), pacer: s.config.Pacer, sender: u.flow(), arrival: arrival}
	}
	u.body, j.sender, j.scope, j.origin = inTurns(u.body), u.sender, scopeOf(r), originOf(r)
	j.params, err = paramsOf(r)
	if err == nil {
		err = s.direct(r.Context(), j)
	}
	if err == nil {
		s.setQuotaTerms(r, j)
		body := s.unread.hold(r, u, j.scoped(s.config.Token(u.sender)))
		defer body.close()
		lines, err = s.receive(r.Context(), u, body, j, arrival)
	}
	if err == nil {
		return lines, nil
	}
	s.settleQuota(j, 0)
	if r.ProtoMajor == 2 {
		r.Body.Close() // Otherwise its bytes take the connection's window until the reply has gone.
	}
	refused := refusalOf(err)
	s.metrics.refused(j.protocol, u.sender, refused)
	if refused.status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	// A sender that is still writing would see a reset instead of the reply.
	if r.ProtoMajor == 1 && r.Header.Get("Expect") == "" {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(2 * time.Second))
		_, _ = io.Copy(io.Discard, inTurns(r.Body)) // the refusal stands either way
	}
	return 0, refused
}

func (s *Service) receive(ctx context.Context, u upload, held *heldBody, j *job, arrival time.Time) (int, error) {
	decompress, known := decompressors[u.encoding]
	if !known && u.encoding != "" {
		return 0, &refusal{http.StatusUnsupportedMediaType, fmt.Sprintf("the encoding %q is not supported: use gzip or zstd", u.encoding)}
	}
	if u.length > u.limit {
		return 0, tooLarge(u.limit)
	}
	if held.isHopeless() {
		return 0, retry(errTooManyWaiting)
	}
	waiting, cancel := context.WithTimeout(ctx, j.hold)
	defer cancel()
	var memory *lease
	err := held.await(waiting, func(ctx context.Context) (err error) {
		j.charged, err = s.awaitRate(ctx, u.sender, max(u.length, 0))
		if err == nil {
			err = s.queueForQuota(ctx, j, max(u.length, 0))
		}
		if err == nil {
			memory, err = s.admit(ctx, u.flow(), expectedBytes(u.length, u.encoding, u.limit))
		}
		if err != nil {
			return retry(err)
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	defer memory.close()
	memory.body = held

	size := u.length
	if size < 0 {
		size = typicalChunkedBytes
	}
	// Were its buffer taken first, every request that waits for a turn would have one.
	if size > turnBytes {
		if err := s.config.Pacer.Wait(ctx, u.flow(), arrival, turnBytes*readCost); err != nil {
			return 0, retry(err)
		}
	}
	body, err := memory.readAll(waiting, held, size, u.limit)
	defer func() { memory.free(body) }()
	isPlain := err == nil && u.mayBePlain && json.Valid(bytes.TrimPrefix(body, []byte(normal.ByteOrderMark)))
	if err == nil && decompress != nil && len(body) > 0 && !isPlain {
		if err := s.config.Pacer.Wait(ctx, u.flow(), arrival, time.Duration(len(body))*typicalRatio*readCost); err != nil {
			return 0, retry(err)
		}
		compressed := body
		body, err = decompress(waiting, memory, compressed, u.limit)
		memory.free(compressed)
		if err == nil && u.snappyInside && len(body) > 0 && body[0] != firstFieldTag {
			compressed = body
			body, err = unsnappy(waiting, memory, compressed, u.limit)
			memory.free(compressed)
		}
		if err != nil && refusalOf(err).status == http.StatusBadRequest {
			err = fmt.Errorf("the body is not valid %s: %w", u.encoding, err)
		}
	}
	if err == nil {
		err = memory.cover(waiting, normal.WorkingBytes(len(body)))
	}
	if err == nil {
		err = s.direct(ctx, j) // The settings may have changed while the body came.
	}
	if err != nil {
		return 0, err
	}
	return s.save(ctx, j, arrival, scan.String(body))
}

func paramsOf(r *http.Request) (p params, err error) {
	p.key = r.Header.Get("Idempotency-Key")
	p.named.header = r.Header.Get("X-Scope-OrgID")
	if r.URL.RawQuery == "" {
		return p, nil
	}
	if err := apiparams.CheckURL(r); err != nil {
		return p, &refusal{http.StatusServiceUnavailable, err.Error()} // Shippers discard their lines on a 400.
	}
	query := r.URL.Query()
	p.named.parameter = query.Get("dataset")
	if zone := query.Get("zone"); zone != "" {
		p.clock.Zone, err = stamp.LoadZone(zone)
		if err != nil {
			return p, fmt.Errorf("zone: %w", err)
		}
	}
	if text := query.Get("sent_at"); text != "" {
		sentAt, ok := p.clock.Parse(text)
		if i := strings.LastIndexByte(text, ' '); !ok && i >= 0 {
			sentAt, ok = p.clock.Parse(text[:i] + "+" + text[i+1:]) // an offset's + that was not escaped
		}
		if !ok {
			return p, fmt.Errorf("sent_at: %q is not a time, such as 2027-01-05T10:00:00Z", text)
		}
		p.clock.Near = sentAt.Nanos
	}
	p.stream = query.Get("stream")
	if (p.stream != "") != query.Has("sequence") {
		return p, errors.New("stream and sequence go together: give both or neither")
	}
	if p.stream != "" {
		p.sequence, err = strconv.ParseUint(query.Get("sequence"), 10, 64)
		if err != nil || p.sequence > MaxSequence {
			return p, fmt.Errorf("sequence: give a whole number from 0 to %d", MaxSequence)
		}
	}
	return p, nil
}

// mediaType returns a request's content type without its parameters.
func mediaType(r *http.Request) string {
	media, _, _ := strings.Cut(r.Header.Get("Content-Type"), ";")
	return strings.ToLower(strings.TrimSpace(media))
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // the sender may be gone
}

func writeRefusal(w http.ResponseWriter, r *refusal) {
	writeJSON(w, r.status, api.Error{Error: r.text})
}
