package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

// sender is one connection. It sends nothing twice, since that could repeat lines.
type sender interface {
	send(ctx context.Context, body []byte) error
	// close returns once the store has taken all that was sent. It may be called again.
	close() error
}

type poster struct {
	url, contentType string
	transport        *http.Transport
}

func newPoster(url, contentType string) *poster {
	return &poster{url, contentType, new(http.Transport)}
}

func (p *poster) send(ctx context.Context, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", p.contentType)
	reply, err := p.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if code := cmp.Or(reply.Header.Get("Grpc-Status"), reply.Trailer.Get("Grpc-Status"), "0"); reply.StatusCode/100 != 2 || code != "0" {
		return fmt.Errorf("%s (gRPC status %s): %.200q", reply.Status, code, text)
	}
	return err
}

func (p *poster) close() error {
	p.transport.CloseIdleConnections()
	return nil
}

func grpcMessage(records []line.Record) []byte {
	message, _ := proto.Marshal(intaketest.OTLP(records)) // fails only on invalid UTF-8, which the count would show
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func dialGRPC(in *instance, isPeer bool) (sender, error) {
	if isPeer {
		return nil, nil
	}
	p := newPoster("http://"+in.cluster.Gateways[0].OTLPGRPC+"/opentelemetry.proto.collector.logs.v1.LogsService/Export", "application/grpc")
	p.transport.Protocols = new(http.Protocols)
	p.transport.Protocols.SetUnencryptedHTTP2(true)
	return p, nil
}

func syslogFrames(records []line.Record) (b []byte) {
	for _, r := range records {
		message := intaketest.Syslog(r)
		b = fmt.Appendf(b, "%d %s", len(message), message)
	}
	return b
}

type syslogSender struct{ net.Conn }

func dialSyslog(in *instance, isPeer bool) (sender, error) {
	members := in.cluster.Gateways
	if isPeer {
		members = in.cluster.Nodes
	}
	conn, err := net.Dial("tcp", members[0].Syslog)
	return syslogSender{conn}, err
}

func (s syslogSender) send(_ context.Context, body []byte) error {
	_, err := s.Write(body)
	return err
}

// close waits for the store to hang up, which is all the acknowledgement that syslog has.
func (s syslogSender) close() error {
	err := s.Conn.(*net.TCPConn).CloseWrite()
	if err == nil {
		_, err = io.Copy(io.Discard, s)
	}
	return errors.Join(err, s.Close())
}

// relpFrames ends each frame with a zero byte, which no generated line holds.
// The sender numbers them.
func relpFrames(records []line.Record) (b []byte) {
	for _, r := range records {
		message := intaketest.Syslog(r)
		b = fmt.Appendf(b, " syslog %d %s\n\x00", len(message), message)
	}
	return b
}

// relpSender keeps to the window that docs/shippers.md sets for rsyslog.
type relpSender struct {
	conn    net.Conn
	out     *bufio.Writer
	replies *bufio.Scanner
	// The open command is the first to be sent.
	sent, confirmed int
}

const relpWindow = 1024

func dialRELP(in *instance, isPeer bool) (sender, error) {
	if isPeer {
		return nil, nil
	}
	conn, err := net.Dial("tcp", in.cluster.Gateways[0].RELP)
	s := &relpSender{conn: conn, out: bufio.NewWriterSize(conn, 64<<10), sent: 1}
	s.replies = bufio.NewScanner(s)
	fmt.Fprint(s.out, "1 open 15 commands=syslog\n")
	return s, err
}

func (s *relpSender) send(_ context.Context, body []byte) error {
	for frame := range bytes.SplitSeq(body[:len(body)-1], []byte{0}) {
		if err := s.await(s.sent + 1 - relpWindow); err != nil {
			return err
		}
		s.sent++
		fmt.Fprintf(s.out, "%d%s", s.sent, frame) // a failure shows in Flush
	}
	return s.out.Flush()
}

// Read sends what is buffered before it waits for replies.
func (s *relpSender) Read(p []byte) (int, error) {
	if err := s.out.Flush(); err != nil {
		return 0, err
	}
	return s.conn.Read(p)
}

func (s *relpSender) await(confirmed int) error {
	for s.confirmed < confirmed {
		if !s.replies.Scan() {
			return cmp.Or(s.replies.Err(), io.ErrUnexpectedEOF)
		}
		if strings.HasSuffix(s.replies.Text(), " 200 OK") {
			s.confirmed++
		}
	}
	return nil
}

func (s *relpSender) close() error { return errors.Join(s.await(s.sent), s.conn.Close()) }
