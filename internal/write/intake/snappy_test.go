package intake_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"

	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

// framedSnappy is a gRPC client's "snappy".
type framedSnappy struct{}

func init() { encoding.RegisterCompressor(framedSnappy{}) }

func (framedSnappy) Name() string { return "snappy" }

func (framedSnappy) Compress(w io.Writer) (io.WriteCloser, error) {
	return snappy.NewBufferedWriter(w), nil
}

func (framedSnappy) Decompress(r io.Reader) (io.Reader, error) { return snappy.NewReader(r), nil }

func TestGRPCTakesSnappy(t *testing.T) {
	const count = 5000 // many frames
	g := newGateway(t)
	client := dialGRPC(t, g.listen(g.service.ServeGRPC, intake.Port{}), insecure.NewCredentials())
	_, err := client.Export(t.Context(), intaketest.OTLP(slices.Repeat(sample, count)), grpc.UseCompressor("snappy"))
	if stored := len(g.store.Records()); err != nil || stored != count {
		t.Errorf("%d lines are stored: %v", stored, err)
	}
}

func TestFramedSnappyThatIsCutShortIsRefused(t *testing.T) {
	const count = 5000
	var packed bytes.Buffer
	w := snappy.NewBufferedWriter(&packed)
	_, _ = io.WriteString(w, strings.Repeat(timed, count))
	w.Close()
	g := newGateway(t)
	g.expect(g.post(ingestPath, packed.String()[:packed.Len()-1], "Content-Encoding", "snappy"), http.StatusBadRequest, "not valid snappy", 0)
	g.expect(g.post(ingestPath, packed.String(), "Content-Encoding", "snappy"), http.StatusOK, "", count)
}
