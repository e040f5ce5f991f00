package client

import (
	"bufio"
	"io"
	"strings"
	"testing"
)

// Whatever a server sends, a stream ends with a summary or an error.
func FuzzStream(f *testing.F) {
	f.Add(`{"id":"a","message":"b"}` + "\n" + `{"checkpoint":{}}` + "\n" + `{"summary":{"status":"complete"}}` + "\n")
	f.Fuzz(func(t *testing.T, body string) {
		s := &Stream{body: io.NopCloser(nil), scanner: bufio.NewScanner(strings.NewReader(body))}
		s.scanner.Split(s.split)
		if _, summary, err := s.All(); (summary == nil) == (err == nil) {
			t.Fatalf("summary %+v, error %v", summary, err)
		}
	})
}
