package intake

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/otlp"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
)

// MaxSequence is the largest "sequence" parameter. The rest of a batch ID's
// sequence number counts the request's chunks.
const MaxSequence = ingest.MaxSequence / normal.MaxChunks

// refusal is a request's failure, as an HTTP status. 503 means "send it again".
type refusal struct {
	status int
	text   string
}

func (r *refusal) Error() string { return r.text }

func invalid(err error) *refusal { return &refusal{http.StatusBadRequest, err.Error()} }

func retry(err error) *refusal {
	return &refusal{http.StatusServiceUnavailable, err.Error() + ": send the request again"}
}

var errEnded = errors.New("the request was cancelled, or its credentials were revoked or ran out")

// refusalOf classifies an error from reading or decoding a request.
func refusalOf(err error) *refusal {
	if r, ok := errors.AsType[*refusal](err); ok {
		return r
	}
	switch {
	case errors.Is(err, ingest.ErrBusy):
		return retry(err)
	case errors.Is(err, normal.ErrExpands):
		return &refusal{http.StatusRequestEntityTooLarge, err.Error()}
	case errors.Is(err, normal.ErrNoTime):
		return &refusal{http.StatusBadRequest, "no line has a usable time, and a request with an Idempotency-Key cannot take " +
			"the gateway's, which would differ on a retry: give the lines a time, or set the sent_at parameter"}
	}
	return invalid(err)
}

// params are what a sender says about its request, beside the body.
type params struct {
	key      string
	clock    stamp.Context // Near is sent_at, or 0
	stream   string
	sequence uint64
	named    naming
}

// job is one request on its way to being saved.
type job struct {
	protocol string
	sender   string
	// variant is whatever else changes how the body is read.
	variant string
	params
	destination
	// scope is as scopeOf gives it.
	scope []string
	// hold is how long the sender is willing to wait.
	hold   time.Duration
	decode func(b *normal.Builder, body string) error
	// identified, if set, reports whether every line decoded so far carries
	// its sender's own ID. Such lines need no key to be recognised.
	identified func() bool
	// local says that the key is the gateway's own, so no other release will see it.
	local bool
	// charged is the bytes that have been counted against the rate of the sender's token.
	charged int
	// quotaCharged is the same for the quota of its dataset.
	quotaCharged int
	// fates is set once the job is saved.
	fates
}

// save normalises and writes a body, and returns the number of lines that it saved.
func (s *Service) save(ctx context.Context, j *job, arrival time.Time, body string) (int, error) {
	s.chargeRate(j.sender, len(body)-j.charged)
	j.charged = len(body)
	s.settleQuota(j, len(body))
	if err := s.config.Pacer.Wait(ctx, flowOf(j.sender, len(body)), arrival, requestCost+time.Duration(len(body))*decodeCost); err != nil {
		return 0, retry(err)
	}
	var guesses int
	options := normal.Options{Clock: j.clock, InputBytes: len(body), Guesses: &guesses, DecodeOTLP: otlp.DecodeJSON}
	if m := s.config.Map(); m != nil {
		options.KeepPushedText = m.ClusterVersion >= shardmap.SecondClusterVersion
	}
	if j.key == "" {
		options.Keyed = j.identified
	} else if !j.local {
		options.Keyed = func() bool { return true }
	}
	if j.key == "" && j.clock.Near == 0 {
		near, err := s.clusterTime(ctx, arrival, j.hold)
		if err != nil {
			return 0, retry(err)
		}
		options.Clock.Near, options.Clock.Rough = near, j.identified != nil
	}
	digest := sync.OnceValue(func() [32]byte { return j.digest(body) })
	decode := func(b *normal.Builder) error { return j.decode(b, body) }
	var attempts retryRecord
	// Another token's request is no retry, whatever its bytes. Another address may be, behind a proxy.
	refusedAs := func() refusalKey { return refusalKey{digest(), s.config.Token(j.sender)} }
	if j.key == "" {
		s.config.Peers.AwaitNotices(ctx)
		attempts = s.redeem(ctx, refusedAs)
	}
	identified := func() bool { return j.key == "" && j.identified != nil && j.identified() }
	j.fates = fates{}
	docs := documents{service: s, fates: &j.fates, token: j.scoped(s.config.Token(j.sender))}
	digestOf := func(chunk normal.Chunk) *[32]byte {
		if j.key == "" && !chunk.OwnTimes { // The gateway's clock may give a retry other times, and then it needs other IDs.
			return chunkDigest(digest(), chunk.Number, chunk.Hash())
		}
		return chunkDigest(digest(), chunk.Number, chunk.Variant)
	}
	var own *[32]byte // is set from the first chunk on whose times show the request to be its own key
	var unlessDeletes int
	sink := func(chunk normal.Chunk) error {
		if errors.Is(ctx.Err(), context.Canceled) {
			return retry(errEnded)
		}
		request := ingest.Request{Records: chunk.Records, Sizes: chunk.Sizes, Long: j.addTenantToLong(chunk.Long), Stream: j.stream, Sequence: j.sequence*normal.MaxChunks + uint64(chunk.Number)}
		request.Records, request.Dataset = j.addTenant(chunk.Records), line.DatasetNamed(j.dataset)
		j.all.add(tallyOf(&request))
		if request.Stream == "" && !chunk.Only {
			whole := digest()
			request.Stream, request.StreamIsHash = string(whole[:]), true // keeps the chunks in order
		}
		keyed := j.key != "" || identified()
		if !keyed && own == nil && ingest.CannotRecur(chunk.Records) && !s.heldByFence(ctx, chunk) {
			var err error
			own, unlessDeletes, err = s.ownKey(ctx, j, digest())
			if err != nil {
				return retry(err)
			}
		}
		var attempt *chunkAttempt
		switch {
		case keyed:
			request.Digest = digestOf(chunk)
		case own != nil:
			own = nextOwnDigest(own, chunk)
			request.Digest, request.UnlessDeletes = own, unlessDeletes
		case chunk.OwnTimes: // or else a retry's records would differ
			attempt = attempts.attemptAt(chunk.Number, string(chunk.Hash()))
			request.Attempt = &attempt.Attempt
		}
		// A request that was slow to admit or to upload still gets a fair try.
		ctx, cancel := context.WithTimeout(ctx, max(j.hold-time.Since(arrival), j.hold/5))
		defer cancel()
		var err error
		if identified() {
			err = docs.write(ctx, request)
		} else {
			err = s.writeChunk(ctx, request, &j.fates)
		}
		if attempt != nil && !isUnsent(err) {
			attempt.sent = true
		}
		if err != nil {
			return retry(err)
		}
		return nil
	}
	lines, err := normal.Run(options, decode, sink)
	if err == nil {
		s.metrics.saved(j.protocol, s.config.Token(j.sender), lines-j.dropped.lines, len(body))
		s.metrics.dropped.Add(float64(j.dropped.lines))
		s.chargeDatasets(j, len(body))
		s.metrics.guesses.WithLabelValues(j.protocol).Add(float64(guesses))
		return lines - j.dropped.lines, nil
	}
	var hints []uint64
	if attempts.anySent() {
		s.refused.put(refusedAs(), attempts)
		hints = append(hints, refusedAs().hint())
	}
	if identified() { // or else a second reading would not be cut as the first was
		hints = append(hints, docs.refused(j.destination, func(sink func(normal.Chunk) error) { _, _ = normal.Run(options, decode, sink) })...) // it ends as the sink says
	}
	if len(hints) > 0 {
		s.hints.add(hints) // The refusal may move to another gateway, and its retry come back here.
		s.tell(ctx, min(tellWait, j.hold/8), notice{hints: hints})
	}
	return lines, err
}

// chunkDigest names one chunk of a keyed request. variant is nil for the chunk that the base rules give.
func chunkDigest(whole [32]byte, number int, variant []byte) *[32]byte {
	return new(sha256.Sum256(slices.Concat(whole[:], []byte{byte(number)}, variant)))
}

func isUnsent(err error) bool {
	_, unsent := errors.AsType[ingest.Unsent](err)
	return unsent
}

// clusterTime returns the cluster's time at a past moment, in Unix nanoseconds.
// A gateway that has just started waits up to hold to learn it.
func (s *Service) clusterTime(ctx context.Context, at time.Time, hold time.Duration) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, hold)
	defer cancel()
	now, err := s.config.Now(ctx)
	if err != nil {
		return 0, ingest.ErrUnavailable
	}
	return now - int64(time.Since(at)), nil
}

// digest names a request. It must never change, or a retry that crosses an
// upgrade would be stored twice.
//
// The content goes through a hash that is fast, and not cryptographic: a
// collision would need the same key or token too, so it could only hurt its own maker.
func (j *job) digest(body string) [32]byte {
	zone := cmp.Or(j.clock.Zone, time.UTC).String()
	b := appendTexts(nil, j.protocol, j.variant, j.key, zone, j.stream)
	content := xxh3.HashString128(body)
	for _, n := range []uint64{uint64(j.clock.Near), j.sequence, uint64(len(body)), content.Hi, content.Lo} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	if j.dataset != line.DefaultDataset {
		b = appendTexts(b, j.dataset)
	}
	return sha256.Sum256(b)
}

func appendTexts(b []byte, texts ...string) []byte {
	for _, text := range texts {
		b = append(binary.BigEndian.AppendUint64(b, uint64(len(text))), text...)
	}
	return b
}
