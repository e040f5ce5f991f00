package mcp

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/contain"
)

// carrier is the HTTP request that brought a call.
type carrier struct {
	request *http.Request
	reads   int
	account account
}

type (
	carrierKey struct{}
	repeatKey  struct{}
)

// IsRepeat reports whether a request is a call's second read, or a later one. Its time starts now, and not when the call arrived.
func IsRepeat(r *http.Request) bool { return r.Context().Value(repeatKey{}) == true }

// local reads from a handler in this process, as the client that made the call.
func local(handler http.Handler, log *slog.Logger) Reader {
	return func(ctx context.Context, name string, form url.Values) (io.ReadCloser, error) {
		c, ok := ctx.Value(carrierKey{}).(*carrier)
		if !ok {
			return nil, errors.New("the call came with no HTTP request")
		}
		c.reads++
		// The SDK's context outlives the request's, which ends when the client leaves or loses its rights.
		reading, cancel := context.WithCancel(context.WithValue(c.request.Context(), repeatKey{}, c.reads > 1))
		r, encoded := c.request.Clone(reading), form.Encode()
		r.URL = &url.URL{Path: "/api/v1/" + name}
		r.RequestURI, r.Body, r.ContentLength = r.URL.Path, io.NopCloser(strings.NewReader(encoded)), int64(len(encoded))
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		r.Header.Del("Accept-Encoding")

		reader, writer := io.Pipe()
		w := &pipeWriter{PipeWriter: writer, header: http.Header{}, status: make(chan int, 1)}
		body := &localBody{PipeReader: reader, cancel: cancel, done: make(chan struct{})}
		go func() {
			defer close(body.done)
			writer.CloseWithError(contain.Run(log, func() error {
				handler.ServeHTTP(w, r)
				return nil
			}))
			w.WriteHeader(http.StatusOK) // An empty reply has no summary, and so fails.
		}()
		if status := <-w.status; status != http.StatusOK {
			defer body.Close()
			return nil, refusalIn(status, body)
		}
		return body, nil
	}
}

func refusalIn(status int, body io.Reader) error {
	sent := api.Error{Error: http.StatusText(status), Position: new(-1)}
	_ = json.NewDecoder(body).Decode(&sent) // The status stands, whatever the body.
	return &client.Error{StatusCode: status, Message: sent.Error, Position: *sent.Position}
}

// pipeWriter passes a reply on as it is written.
type pipeWriter struct {
	*io.PipeWriter
	header http.Header
	status chan int
	begun  bool
}

func (w *pipeWriter) Header() http.Header { return w.header }
func (w *pipeWriter) Flush()              {}

func (w *pipeWriter) WriteHeader(status int) {
	if !w.begun {
		w.begun = true
		w.status <- status
	}
}

func (w *pipeWriter) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	return w.PipeWriter.Write(p)
}

// localBody ends its handler when it is closed.
type localBody struct {
	*io.PipeReader
	cancel func()
	done   chan struct{}
}

func (b *localBody) Close() error {
	b.cancel()
	err := b.PipeReader.Close()
	<-b.done
	return err
}
