package intake

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// piece is a chunk of a request, or some of a chunk's lines, on its way through the settings.
type piece struct {
	name pieceName
	// as returns the piece on its way to a destination.
	as   func(destination) ingest.Request
	lots lots
	// job chooses the destination. If it is nil, the piece goes to fixed.
	job   *job
	fixed destination
	// tenant is what its lines get as their tenantField, if they get any.
	tenant string
	// keyed says that its sender has given it a key, or IDs.
	keyed   bool
	attempt *ingest.Attempt
	// remembered says that a refusal keeps attempt and plans for the retry.
	remembered bool
	// deletions are the cluster's. If the piece is its own key, that leaves out the last crossed of them.
	deletions []shardmap.Deletion
	crossed   int
	// plans is shared by the pieces of a chunk.
	plans *plans
	// stream, if set, has the hashed stream of the request's last chunk that kept any line. Sharing it keeps the chunks in order as the settings change.
	stream *string
}

// destinationOf returns where some settings direct a piece.
func (s *Service) destinationOf(ctx context.Context, book *rulebook, p piece) (destination, error) {
	switch {
	case p.job == nil:
		return p.fixed, nil
	case book.settings.Sum() == p.job.directedBy:
		return p.job.destination, nil
	}
	return chooseDataset(book.settings, s.config.Access(ctx), p.job.named)
}

// then returns a piece that is made from p.
func (p piece) then(change func(ingest.Request) ingest.Request) piece {
	whole := p.as
	p.as = func(to destination) ingest.Request { return change(whole(to)) }
	return p
}

// remainder returns some lines that a division of p has left, as a second request with IDs of its own.
func (p piece) remainder(d division, left leftLines) piece {
	name := sha256.Sum256(d.name[:])
	if left.fate != dropped {
		name = sha256.Sum256(binary.AppendUvarint(name[:], uint64(left.fate)))
	}
	p.name, p.stream, p.attempt = sha256.Sum256(slices.Concat(p.name[:], name[:])), nil, new(*p.attempt)
	if p.attempt.ID != (line.BatchID{}) {
		subtle.XORBytes(p.attempt.ID[:], p.attempt.ID[:], p.name[:])
	}
	p.lots = p.lots.only(left.indexes)
	return p.then(func(chunk ingest.Request) ingest.Request {
		return renamed(chunk.Only(left.indexes), func(digest [32]byte) *[32]byte { return chunkDigest(digest, 0, name[:]) })
	})
}

// renamed derives a request's Digest and its Identity, where it has them, from the present ones.
func renamed(request ingest.Request, derive func([32]byte) *[32]byte) ingest.Request {
	if request.Digest != nil {
		request.Digest = derive(*request.Digest)
	}
	if request.Identity != nil {
		request.Identity = derive(*request.Identity)
	}
	return request
}
