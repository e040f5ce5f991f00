package client_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/client"
)

// The gateway sends one line, and then neither it nor any new connection says anything.
func TestAnExportOverTLSEndsWhenItsGatewayFallsSilent(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	for name, dialErr := range map[string]error{"frozen": nil, "unreachable": syscall.EHOSTUNREACH} {
		synctest.Test(t, func(t *testing.T) {
			c := newClient(t, "https://example.com")
			var dials atomic.Int32
			c.Transport().Proxy = nil
			c.Transport().TLSClientConfig = certified.Client().Transport.(*http.Transport).TLSClientConfig
			c.Transport().DialContext = func(context.Context, string, string) (net.Conn, error) {
				first := dials.Add(1) == 1
				if !first && dialErr != nil {
					return nil, dialErr
				}
				near, far := net.Pipe()
				go func() {
					if first {
						conn := tls.Server(far, certified.TLS)
						if r, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
							_, _ = io.Copy(io.Discard, r.Body)
							fmt.Fprint(conn, "HTTP/1.1 200 OK\r\n\r\n"+lineJSON("a"))
						}
					}
					_, _ = io.Copy(io.Discard, far)
				}()
				return near, nil
			}
			start := time.Now()
			lines, _, err := c.SearchAll(t.Context(), client.SearchRequest{Timeout: time.Hour})
			if took := time.Since(start); len(lines) != 1 || !errors.Is(err, client.ErrNoSummary) || took != 20*time.Second {
				t.Errorf("%s: after %v, got %v, %v", name, took, lines, err)
			}
			time.Sleep(time.Minute) // for the last handshake to give up
		})
	}
}

func TestAnObjectThatBreaksOffHasNoSummary(t *testing.T) {
	c := newClient(t, newGateway(t, crash(`{"total":7,"buck`)).url)
	_, countErr := c.Count(t.Context(), client.CountRequest{Timeout: time.Hour})
	_, fieldsErr := c.Fields(t.Context(), client.FieldsRequest{Timeout: time.Hour})
	if !errors.Is(countErr, client.ErrNoSummary) || !errors.Is(fieldsErr, client.ErrNoSummary) {
		t.Errorf("got %v and %v", countErr, fieldsErr)
	}
}

func TestTheLongestLineIsRead(t *testing.T) {
	long := strings.Replace(lineJSON("a"), `"m"`, `"`+strings.Repeat(`\u0001`, 3<<20)+`"`, 1)
	lines, _, err := newClient(t, newGateway(t, reply(http.StatusOK, long+completeSummary)).url).SearchAll(t.Context(), client.SearchRequest{Timeout: time.Hour})
	if err != nil || len(lines) != 1 || len(lines[0].Message) != 3<<20 {
		t.Errorf("got %d lines and %v", len(lines), err)
	}
}
