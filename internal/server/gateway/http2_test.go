package gateway_test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// watchedBody notes that some of it has been taken to be sent.
type watchedBody struct {
	io.Reader
	begun atomic.Bool
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.begun.Store(true)
	return b.Reader.Read(p)
}

// A request that is held back is not read. A rate holds these, and for 25 s, as they are Loki's.
func TestRequestsThatAreHeldBackDoNotBlockOthersOnTheirConnection(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	capped, free := s.token("ingest"), s.token("admin")
	s.mustRun("admin", "rate", "ingest-user", "1kB/s")
	post := func(ctx context.Context, token, path string, body io.Reader) int {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+s.addr(httpPort)+path, body) // The URL is sound.
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := s.http.Do(request)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	megabyte := strings.Repeat(strings.Repeat("x", 999)+"\n", 1000)
	save := func(token string) {
		clustertest.Eventually(t, "a request to be saved", func() error {
			if post(t.Context(), token, "/api/v1/ingest", strings.NewReader(megabyte)) != http.StatusOK {
				return io.ErrUnexpectedEOF
			}
			return nil
		})
	}
	save(capped)

	ctx, cancel := context.WithCancel(t.Context())
	var held sync.WaitGroup
	defer held.Wait()
	defer cancel()
	var ended atomic.Bool
	for range 8 {
		body := &watchedBody{Reader: strings.NewReader(megabyte)}
		held.Go(func() {
			post(ctx, capped, "/loki/api/v1/push", body)
			ended.Store(true)
		})
		clustertest.Eventually(t, "an upload to begin", func() error {
			if !body.begun.Load() {
				return io.ErrUnexpectedEOF
			}
			return nil
		})
	}
	save(free)
	if ended.Load() {
		t.Error("another token's request waited until a held one was refused")
	}
}

// An upload moves one stream's window in each round trip.
func TestAnHTTP2UploadMayRunAMegabyteAhead(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	config := s.http.Transport.(*http.Transport).TLSClientConfig.Clone()
	config.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", s.addr(httpPort), config)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	const frameHeaderBytes, settingBytes, initialWindowSize = 9, 6, 4
	header := make([]byte, frameHeaderBytes) // of the server's settings, which come unasked
	if _, err := io.ReadFull(conn, header); err != nil {
		t.Fatal(err)
	}
	settings := make([]byte, binary.BigEndian.Uint32(header)>>8)
	if _, err := io.ReadFull(conn, settings); err != nil {
		t.Fatal(err)
	}
	for setting := range slices.Chunk(settings, settingBytes) {
		if binary.BigEndian.Uint16(setting) == initialWindowSize && binary.BigEndian.Uint32(setting[2:]) >= 1<<20 {
			return
		}
	}
	t.Errorf("the settings are %x", settings)
}
