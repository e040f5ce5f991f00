package ship

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/write/intake"
)

// sequenceStep is the distance between requests' numbers. It leaves room to
// keep a request's parts in order, if a proxy finds the whole too large.
const sequenceStep = 256

// maxKeptValueBytes is the longest field that stays beside the message of a line that is too large.
const maxKeptValueBytes = 1 << 10

var errLineTooLarge = errors.New("a line is larger, even compressed, than a proxy in front of the gateway allows")

// part is some whole lines of a request, by their offsets in its text.
type part struct {
	From int `json:"from"`
	To   int `json:"to"`
}

// splits is what has become of the parts of a request that was too large.
type splits struct {
	Halved []part `json:"halved"`
	Saved  []part `json:"saved"`
}

// delivery is one request on its way. When it is refused as too large, it is
// first compressed harder, which to the cluster is still the same request. If
// that is not enough it goes in halves, each a request with a key of its own.
// A part is recorded as split before either half is sent, and is never sent
// whole again, so no line can be stored under two keys.
type delivery struct {
	link   *link
	outbox *outbox
	to     destination
	stream string
	number uint64
	key    string
	text   []byte
	splits splits
	// awaitsQuotas is as in link.send.
	awaitsQuotas bool
}

func (d *delivery) send(ctx context.Context, body []byte) (err error) {
	d.splits, err = d.outbox.readSplits(d.number)
	if err != nil {
		return err
	}
	refused := d.link.refusedBytes.Load()
	if len(d.splits.Halved) == 0 && (refused == 0 || int64(len(body)) < refused) {
		if err := d.post(ctx, body, "snappy", "", 0); !isTooLarge(err) {
			return err
		}
		d.link.refusedBytes.Store(int64(len(body)))
	}
	d.text, err = s2.Decode(nil, body)
	if err != nil {
		return err
	}
	return d.sendPart(ctx, part{0, len(d.text)})
}

var tighter = sync.OnceValue(func() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true)) // the options are valid
	return encoder
})

func (d *delivery) sendPart(ctx context.Context, p part) error {
	middle := d.middle(p)
	if slices.Contains(d.splits.Saved, p) {
		return nil
	}
	if !slices.Contains(d.splits.Halved, p) {
		suffix, whole := "", p.To-p.From == len(d.text)
		if !whole {
			suffix = "-" + strconv.Itoa(p.From)
		}
		step := uint64(p.From) * sequenceStep / uint64(len(d.text))
		err := d.post(ctx, tighter().EncodeAll(withinLimit(d.text[p.From:p.To], middle == p.From), nil), "zstd", suffix, step)
		if err == nil && !whole { // a later run, under a lower limit, must not halve this part
			d.splits.Saved = append(d.splits.Saved, p)
			return d.outbox.writeSplits(d.number, d.splits)
		}
		if !isTooLarge(err) {
			return err
		}
		if middle == p.From {
			return errLineTooLarge
		}
		d.splits.Halved = append(d.splits.Halved, p)
		if err := d.outbox.writeSplits(d.number, d.splits); err != nil {
			return err
		}
	}
	first := d.sendPart(ctx, part{p.From, middle})
	if first != nil && !errors.Is(first, errLineTooLarge) && !errors.Is(first, errSetAside) {
		return first
	}
	if err := d.sendPart(ctx, part{middle, p.To}); err != nil {
		return err
	}
	return first
}

// withinLimit mends a line from release 0.1.0 that no gateway takes, because a
// long value is both a field and part of the message. It keeps it in the message.
func withinLimit(text []byte, oneLine bool) []byte {
	var members map[string]json.RawMessage
	if !oneLine || len(text) <= intake.MaxRequestBytes || json.Unmarshal(text, &members) != nil {
		return text
	}
	maps.DeleteFunc(members, func(name string, value json.RawMessage) bool {
		return name != "message" && len(value) > maxKeptValueBytes
	})
	mended, _ := json.Marshal(members) // they have just been parsed
	return append(mended, '\n')
}

// middle returns where a part's second half starts, or p.From if it has one line.
// A later release may finish the request, so this choice never changes.
func (d *delivery) middle(p part) int {
	half := (p.From + p.To) / 2
	if i := bytes.IndexByte(d.text[half:p.To-1], '\n'); i >= 0 {
		return half + i + 1
	}
	return p.From + bytes.LastIndexByte(d.text[p.From:half], '\n') + 1
}

// datasetRefusal is how a gateway refuses a dataset. Its status is that of an outage.
var datasetRefusal = regexp.MustCompile(`(there is no|its credentials may not write to the) dataset ".*"`)

func (d *delivery) post(ctx context.Context, body []byte, encoding, keySuffix string, step uint64) error {
	request := client.IngestRequest{
		Body: body, Encoding: encoding, Stream: d.stream, Sequence: d.number + step,
		Key: d.key + keySuffix, Params: url.Values{}, NoQuotaWait: !d.awaitsQuotas,
	}
	if d.to.Dataset != "" {
		request.Params.Set("dataset", d.to.Dataset)
	}
	err := d.persist(ctx, request)
	// A gateway that finds no time in any line stores none of them, and asks for one that every retry shares.
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.StatusCode == http.StatusBadRequest && strings.Contains(refusal.Message, "sent_at") {
		info, err := os.Stat(d.outbox.path(d.number))
		if err != nil {
			return err
		}
		request.Params.Set("sent_at", client.Time(info.ModTime().UTC()))
		return d.persist(ctx, request)
	}
	return err
}

func (d *delivery) persist(ctx context.Context, request client.IngestRequest) error {
	return d.link.persist(ctx, func(ctx context.Context, c *client.Client) error {
		_, err := c.Ingest(ctx, request)
		if over := overQuota(err); over != nil {
			d.link.noticeQuota(over.Dataset, err)
			if !d.awaitsQuotas {
				return fmt.Errorf("%w: %w", errSetAside, err)
			}
		}
		if refusal, ok := errors.AsType[*client.Error](err); ok && d.to != d.link.to {
			if reason := datasetRefusal.FindString(refusal.Message); reason != "" {
				return fmt.Errorf("%w: %s", errMisdirected, reason)
			}
		}
		return err
	})
}

func isTooLarge(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.StatusCode == http.StatusRequestEntityTooLarge
}

const splitsSuffix = ".splits"

func (o *outbox) readSplits(number uint64) (s splits, _ error) {
	path := o.path(number) + splitsSuffix
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return s, err
	}
	body, ok := unseal("splits 1", data)
	if !ok || json.Unmarshal(body, &s) != nil {
		return s, fmt.Errorf("%s is damaged, or was written by a later release. Deleting it may repeat some lines of its request", path)
	}
	return s, nil
}

func (o *outbox) writeSplits(number uint64, s splits) error {
	return saveSealed(o.path(number)+splitsSuffix, "splits 1", s)
}

// removeSplits follows the removal of a request, which must not come back without them.
func (o *outbox) removeSplits(number uint64) error {
	if err := vfs.OS.SyncDir(o.dir); err != nil {
		return err
	}
	return os.Remove(o.path(number) + splitsSuffix)
}
