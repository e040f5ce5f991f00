package remote

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/settings"
)

const (
	maxFileBytes = 1 << 20
	// A connection that has been silent for deadAfter, and leaves a ping unanswered as long, is replaced.
	deadAfter = 3 * time.Second
)

// files has a remote's token and authority, as they last were on the disk, and the connections that go with them.
type files struct {
	dir    string
	remote settings.Remote

	mu        sync.Mutex
	token     string
	authority []byte
	transport *http.Transport
	err       error
}

// current returns an error if a file cannot be used. A transport follows no redirect, so the token goes nowhere else.
func (f *files) current() (_ http.RoundTripper, token string, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.transport, f.token, f.err
}

func (f *files) read() {
	text, tokenErr := f.contents(f.remote.TokenFile)
	authority, authorityErr := f.contents(f.remote.CAFile)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.token = strings.TrimSpace(string(text))
	switch {
	case tokenErr != nil:
		f.err = tokenErr
	case authorityErr != nil:
		f.err = authorityErr
	case f.remote.TokenFile != "" && (f.token == "" || strings.ContainsFunc(f.token, func(r rune) bool { return r <= ' ' || r > '~' })):
		f.err = fmt.Errorf("the file %s must have one token, and nothing else", f.remote.TokenFile)
	case f.transport == nil || !bytes.Equal(authority, f.authority):
		f.err = f.trust(authority)
	default:
		f.err = nil
	}
}

// contents returns nil for no name. Its errors reach callers, so they leave out the directory.
func (f *files) contents(name string) ([]byte, error) {
	if name == "" {
		return nil, nil
	}
	if err := settings.CheckRemoteFile(name); err != nil {
		return nil, err
	}
	if f.dir == "" {
		return nil, fmt.Errorf("the gateway needs --remotes-dir, with the file %s in it", name)
	}
	var data []byte
	file, err := os.Open(filepath.Join(f.dir, name))
	if err == nil {
		defer file.Close()
		data, err = io.ReadAll(io.LimitReader(file, maxFileBytes))
	}
	if failed, ok := errors.AsType[*fs.PathError](err); ok {
		return nil, fmt.Errorf("the file %s in the gateway's --remotes-dir cannot be read: %w", name, failed.Err)
	}
	return data, err
}

// trust replaces the connections.
func (f *files) trust(authority []byte) error {
	secure := &tls.Config{MinVersion: tls.VersionTLS12}
	if f.remote.CAFile != "" {
		secure.RootCAs = x509.NewCertPool()
		if !secure.RootCAs.AppendCertsFromPEM(authority) {
			return fmt.Errorf("the file %s has no certificate", f.remote.CAFile)
		}
	}
	if f.transport != nil {
		f.transport.CloseIdleConnections()
	}
	f.authority, f.transport = authority, &http.Transport{
		DialContext: (&net.Dialer{Timeout: deadAfter}).DialContext, TLSClientConfig: secure, TLSHandshakeTimeout: deadAfter,
		ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: deadAfter, PingTimeout: deadAfter},
		MaxConnsPerHost: maxOpenRequests, MaxIdleConnsPerHost: maxOpenRequests, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: 16 << 10,
	}
	return nil
}

func (f *files) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.transport != nil {
		f.transport.CloseIdleConnections()
	}
}
