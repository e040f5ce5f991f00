package creds

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// Member is the credentials on a member's machine. Each handshake uses the
// certificate then on disk, so renewing needs no restart.
type Member struct {
	// Dir holds MemberCAFile and MemberCertFile, for libraries that want paths.
	Dir string

	memberCA, publicCA *x509.CertPool
	member, gateway    *reloading[*tls.Certificate]
	localhost          *reloading[*tls.Certificate]     // holds nil while the directory has no such file
	revoked            *reloading[*x509.RevocationList] // likewise
	generation         *reloading[int]                  // 0 while it has none
	deleteKeys         *reloading[[][32]byte]           // holds nil while it has none
	signInKey          *reloading[*signInKey]
	tokenKey           ed25519.PublicKey
	verified           sync.Map // token → Grant; no larger than the tokens issued
}

// LoadMember reads a copy of the directory MemberDir.
func LoadMember(dir string) (*Member, error) {
	m := &Member{Dir: dir}
	var errs [5]error
	m.memberCA, errs[0] = load(filepath.Join(dir, MemberCAFile), parsePool)
	if errors.Is(errs[0], fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s: give a copy of the %q directory that `shardlight credentials create` made", dir, MemberCAFile, MemberDir)
	}
	m.publicCA, errs[1] = load(filepath.Join(dir, PublicCAFile), parsePool)
	m.member, errs[2] = newReloading(filepath.Join(dir, MemberCertFile), parsePair)
	m.gateway, errs[3] = newReloading(filepath.Join(dir, GatewayCertFile), parsePair)
	m.tokenKey, errs[4] = load(filepath.Join(dir, tokenPublicFile), parseKey)
	m.localhost = &reloading[*tls.Certificate]{path: filepath.Join(dir, localhostCertFile), parse: parsePair}
	m.signInKey = &reloading[*signInKey]{path: filepath.Join(dir, SignInKeyFile), parse: parseSignInKey}
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	if err := errors.Join(m.loadRevoked(), m.loadDeleteKeys()); err != nil {
		return nil, err
	}
	return m, nil
}

func parsePool(data []byte) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, errors.New("no certificate in it")
	}
	return pool, nil
}

// PeerTLS serves either end of a connection between members.
func (m *Member) PeerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		ServerName:                  MemberName,
		RootCAs:                     m.memberCA,
		ClientCAs:                   m.memberCA,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return m.member.get(), nil },
		GetClientCertificate:        func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return m.member.get(), nil },
		VerifyConnection:            m.refuseRevoked,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true, // small first records would cost a write each
	}
}

// PublicTLS serves clients, which then show a token.
func (m *Member) PublicTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: m.publicCertificate,
	}
}

// publicCertificate lets Prometheus know every member as localhost, whatever names the gateway certificate has.
func (m *Member) publicCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	gateway := m.gateway.get()
	if hello.ServerName != "localhost" && hello.ServerName != AnyMemberName || gateway.Leaf.VerifyHostname(hello.ServerName) == nil {
		return gateway, nil
	}
	return cmp.Or(m.localhost.get(), gateway), nil
}

// SenderTLS serves clients that show a sender's certificate. See SenderGrant.
func (m *Member) SenderTLS() *tls.Config {
	config := m.PublicTLS()
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, m.publicCA
	return config
}

// SenderGrant returns what a certificate that SenderTLS accepted states.
func SenderGrant(cert *x509.Certificate) Grant {
	return Grant{ID: cert.Subject.SerialNumber, Name: cert.Subject.CommonName, Scope: Ingest, Expires: cert.NotAfter}
}

// Verify checks a token's signature, or opens a sign-in. Revocation is the caller's to check.
func (m *Member) Verify(token string) (Grant, error) {
	if sealed, ok := strings.CutPrefix(token, signInPrefix); ok {
		return m.verifySignIn(sealed)
	}
	if grant, ok := m.verified.Load(token); ok {
		return grant.(Grant), nil
	}
	grant, err := verifyToken(m.tokenKey, token)
	if err == nil {
		m.verified.Store(token, grant)
	}
	return grant, err
}

// Verified lists the tokens that the member has been shown since it started. A nil Member has none.
func (m *Member) Verified() (grants []Grant) {
	if m != nil {
		for _, grant := range m.verified.Range {
			grants = append(grants, grant.(Grant))
		}
	}
	return grants
}

// Unusable says which of the files that the member follows it has been unable to read for a while, and why.
func (m *Member) Unusable() (reasons []string) {
	for _, file := range []interface{ failure() error }{m.member, m.gateway, m.localhost, m.revoked, m.generation, m.deleteKeys, m.signInKey} {
		if err := file.failure(); err != nil {
			reasons = append(reasons, err.Error())
		}
	}
	return reasons
}

// Expiry returns when the first of the member's certificates runs out.
func (m *Member) Expiry() time.Time {
	member, gateway := m.member.get().Leaf.NotAfter, m.gateway.get().Leaf.NotAfter
	if gateway.Before(member) {
		return gateway
	}
	return member
}
