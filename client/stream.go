package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/shardlight/shardlight/api"
)

// maxRecordBytes has room for a line of 1 MiB and the 2 MiB that stages may add, with every byte escaped and quoted.
const maxRecordBytes = 64 << 20

// Stream is an answer being read:
//
//	defer stream.Close()
//	for stream.Next() {
//		line, err := stream.Line()
//		...
//	}
//	summary, err := stream.Summary()
//
// If the gateway fails before the first line, another takes over. After it,
// Summary returns ErrNoSummary.
type Stream struct {
	body    io.Closer
	scanner *bufio.Scanner
	peeked  bool // the current record has not been handed out yet
	waiting bool // the buffer holds no further whole record
	raw     []byte
	trailer api.Trailer // of the current record; empty for a line
	err     error
}

func (c *Client) openStream(ctx context.Context, req request) (*Stream, error) {
	var s *Stream
	err := c.do(ctx, req, func(body io.ReadCloser) error {
		s = &Stream{body: body, scanner: bufio.NewScanner(body)}
		s.scanner.Buffer(make([]byte, 64<<10), maxRecordBytes)
		s.scanner.Split(s.split)
		s.peeked = s.advance()
		if !s.peeked {
			body.Close()
		}
		return s.err
	})
	if busy := busySummary(err); busy != nil {
		s = &Stream{body: io.NopCloser(nil), trailer: api.Trailer{Summary: busy}}
		s.raw, err = json.Marshal(s.trailer)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// split yields whole records only: the rest of a cut connection is dropped.
func (s *Stream) split(data []byte, _ bool) (advance int, token []byte, err error) {
	end := bytes.IndexByte(data, '\n')
	if end < 0 {
		return 0, nil, nil
	}
	s.waiting = bytes.IndexByte(data[end+1:], '\n') < 0
	return end + 1, data[:end], nil
}

// advance moves to the next record of any kind.
func (s *Stream) advance() bool {
	if s.peeked {
		s.peeked = false
		return true
	}
	if s.err != nil || s.trailer.Summary != nil {
		return false
	}
	s.trailer = api.Trailer{}
	if !s.scanner.Scan() {
		s.err = ErrNoSummary
		if cause := s.scanner.Err(); cause != nil {
			s.err = fmt.Errorf("%w: %w", ErrNoSummary, cause)
		}
		return false
	}
	s.raw = s.scanner.Bytes()
	if s.atLine() {
		return true
	}
	if err := json.Unmarshal(s.raw, &s.trailer); err != nil {
		s.trailer, s.err = api.Trailer{}, fmt.Errorf("the reply is not a Shardlight gateway's: %w", err)
		return false
	}
	if s.trailer.Summary != nil {
		// Reading to the end lets the connection be used again.
		s.raw = bytes.Clone(s.raw)
		s.scanner.Scan()
	}
	return true
}

func (s *Stream) atLine() bool { return isLine(s.raw) }

func isLine(record []byte) bool { return bytes.HasPrefix(record, []byte(`{"id"`)) }

// Next moves to the next line, and reports whether there is one.
func (s *Stream) Next() bool {
	for s.advance() {
		if s.atLine() {
			return true
		}
	}
	return false
}

// Raw returns the current line as the gateway sent it, without its newline, and
// after the last line the summary. It is good until the next call of Next.
func (s *Stream) Raw() []byte { return s.raw }

// Line decodes the current line.
func (s *Stream) Line() (api.Line, error) { return api.ParseLine(s.raw) }

// Waiting reports whether Next may have to wait for the network, which makes
// this a good moment to flush any output.
func (s *Stream) Waiting() bool { return s.waiting }

// Summary skips any unread lines and returns the verdict on the answer.
func (s *Stream) Summary() (*api.Summary, error) {
	for s.advance() {
	}
	return s.trailer.Summary, s.err
}

// All reads the rest of the stream and closes it. With an error it also
// returns the lines that came first.
func (s *Stream) All() ([]api.Line, *api.Summary, error) {
	defer s.Close()
	var lines []api.Line
	for s.Next() {
		line, err := s.Line()
		if err != nil {
			return lines, nil, err
		}
		lines = append(lines, line)
	}
	summary, err := s.Summary()
	return lines, summary, err
}

// Close releases the connection. Before the summary, it cancels the search.
func (s *Stream) Close() error { return s.body.Close() }
