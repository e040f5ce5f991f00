package remote

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Silence is how long a gateway that is followed may send nothing. Its checkpoints come every second.
const Silence = 2500 * time.Millisecond

// Follow has one of the remote's gateways run a tail, and copies its records to w until it ends. It fills in req as Ask does.
// A gateway that fails is tried last by the next call. The time for which w blocks is not held against it.
func (r *Remote) Follow(ctx context.Context, req *msg.SourceRequest, w io.Writer) error {
	if r.link.openRequests.Add(1) > maxOpenRequests/2 { // The rest are for searches.
		r.link.openRequests.Add(-1)
		return errCrowded
	}
	defer r.link.openRequests.Add(-1)
	g := r.link.order()[0]
	following, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(Silence, func() { cancel(errSilent) })
	defer silence.Stop()
	err := r.follow(following, g, r.fill(req).Encode(), silence, w)
	if errors.Is(context.Cause(following), errSilent) {
		err = errSilent
	}
	if err != nil && ctx.Err() == nil {
		r.link.avoid(g)
	}
	return err
}

func (r *Remote) follow(ctx context.Context, g *gateway, body []byte, silence *time.Timer, w io.Writer) error {
	resp, err := r.link.send(ctx, g, http.MethodPost, msg.SourceTailPath, body, len(r.link.gateways) == 1)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	records := bufio.NewReaderSize(watchedReader{resp.Body, silence}, maxRefusalBytes)
	head, err := records.ReadSlice('\n')
	if err != nil {
		return failure(err)
	}
	source, err := decodeSource(head)
	if err != nil {
		return err
	}
	if err := r.identities.add(r.Name, source.ID); err != nil {
		return err
	}
	if _, err := w.Write(head); err != nil {
		return err
	}
	_, err = records.WriteTo(w)
	return err
}

// watchedReader runs a timer during each read.
type watchedReader struct {
	body    io.Reader
	silence *time.Timer
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.silence.Reset(Silence)
	defer r.silence.Stop()
	n, err := r.body.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = failure(err)
	}
	return n, err
}
