package intake

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/klauspost/compress/zlib"
	"golang.org/x/text/encoding/unicode"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// serveLines is the store's own protocol: one JSON object a line.
func (s *Service) serveLines(w http.ResponseWriter, r *http.Request) {
	j := &job{protocol: "json", hold: shortHold, decode: decodeLines}
	_, isShipper := findSender(r, linesShippers)
	j.canSetAside, j.impatient = !isShipper, r.Header.Get(api.QuotaWaitHeader) == "no"
	began := time.Now()
	ctx, waits := ingest.Timed(r.Context())
	lines, refused := s.take(w, r.WithContext(ctx), s.uploadOf(w, r, MaxRequestBytes), j)
	if refused != nil {
		writeJSON(w, refused.status, api.Error{Error: refused.text, OverQuota: j.overQuota})
		return
	}
	times := api.IngestTimes{Nodes: waits.Nodes.Total(), Marks: waits.Marks.Total()}
	times.Gateway = max(time.Since(began)-times.Nodes-times.Marks, 0) // Writes to several datasets may wait at once.
	w.Header().Set(api.ServerTimingHeader, times.String())
	writeJSON(w, http.StatusOK, api.Accepted{Accepted: lines, Dropped: j.dropped.lines})
}

func decodeLines(b *normal.Builder, body string) error {
	text, err := textOf(body)
	b.JSONLines(text)
	return err
}

// compressedStarts begin gzip, zstd, xz, lz4 and framed snappy. No line of text begins so.
var compressedStarts = []string{"\x1f\x8b\x08", "\x28\xb5\x2f\xfd", "\xfd7zXZ\x00", "\x04\x22\x4d\x18", "\xff\x06\x00\x00sNaPpY"}

func isBzip2(body string) bool {
	return len(body) > 4 && body[:3] == "BZh" && strings.HasPrefix(body[4:], "1AY&SY")
}

// isZlib goes by more than the header, which can also be text, such as "x^". The body must inflate, as far as it goes, and not be UTF-8.
func isZlib(body string) bool {
	const deflateMethod = 8
	if body == "" || body[0]&0x0f != deflateMethod {
		return false
	}
	r, err := zlib.NewReader(strings.NewReader(body))
	if err != nil {
		return false
	}
	inflated, err := io.CopyN(io.Discard, r, 64<<10)
	sound := err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) && inflated > 0
	return sound && !utf8.ValidString(body)
}

// textOf returns a body that should be text, as UTF-8.
func textOf(body string) (string, error) {
	switch {
	case slices.ContainsFunc(compressedStarts, func(start string) bool { return strings.HasPrefix(body, start) }), isBzip2(body), isZlib(body):
		return "", errors.New("the body is compressed: say how in Content-Encoding")
	case strings.HasPrefix(body, "\xff\xfe"), strings.HasPrefix(body, "\xfe\xff"):
		return unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM).NewDecoder().String(body)
	}
	return body, nil
}

// serveInfo tells a sender, with no more than its ingest token, where its lines would go.
func (s *Service) serveInfo(w http.ResponseWriter, _ *http.Request) {
	cluster := s.config.ClusterID()
	if cluster == "" {
		w.Header().Set("Retry-After", "1")
		writeRefusal(w, retry(errors.New("this gateway has not joined a cluster yet")))
		return
	}
	writeJSON(w, http.StatusOK, api.IngestInfo{Cluster: cluster, MaxRequestBytes: MaxRequestBytes})
}
