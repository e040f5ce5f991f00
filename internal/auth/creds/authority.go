package creds

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"
)

// Authority is a credentials directory, with its signing keys.
type Authority struct {
	dir            string
	member, public *tls.Certificate
	tokenKey       ed25519.PrivateKey
}

// Create makes a new cluster's credentials in dir, which must be new or empty.
// Clients will reach the gateways by the given host names and addresses.
func Create(dir string, gatewayHosts []string) (*Authority, error) {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and credentials are never overwritten", dir)
	}
	memberCA, memberKey, err := issue(authorityTemplate("Shardlight member authority"), nil)
	if err != nil {
		return nil, err
	}
	publicCA, publicKey, err := issue(authorityTemplate("Shardlight public authority"), nil)
	if err != nil {
		return nil, err
	}
	tokenPublic, tokenKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	for name, data := range map[string][]byte{
		filepath.Join(AuthorityDir, memberAuthorityFile): bytes.Join([][]byte{memberCA, memberKey}, nil),
		filepath.Join(AuthorityDir, publicAuthorityFile): bytes.Join([][]byte{publicCA, publicKey}, nil),
		filepath.Join(AuthorityDir, tokenKeyFile):        hex.AppendEncode(nil, tokenKey.Seed()),
		filepath.Join(MemberDir, MemberCAFile):           memberCA,
		filepath.Join(MemberDir, PublicCAFile):           publicCA,
		filepath.Join(MemberDir, tokenPublicFile):        hex.AppendEncode(nil, tokenPublic),
		PublicCAFile: publicCA,
	} {
		if err := writePrivate(filepath.Join(dir, name), data); err != nil {
			return nil, err
		}
	}
	a, err := OpenAuthority(dir)
	if err != nil {
		return nil, err
	}
	if err := a.Renew(gatewayHosts); err != nil {
		return nil, err
	}
	token, _, err := a.NewToken("admin", Admin)
	if err != nil {
		return nil, err
	}
	return a, writePrivate(filepath.Join(dir, AdminTokenFile), []byte(token+"\n"))
}

// OpenAuthority opens a directory that Create made.
func OpenAuthority(dir string) (*Authority, error) {
	member, err1 := load(filepath.Join(dir, AuthorityDir, memberAuthorityFile), parsePair)
	public, err2 := load(filepath.Join(dir, AuthorityDir, publicAuthorityFile), parsePair)
	seed, err3 := load(filepath.Join(dir, AuthorityDir, tokenKeyFile), parseKey)
	if errors.Is(err1, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no signing keys: give the directory that `shardlight credentials create` made", dir)
	}
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	return &Authority{dir: dir, member: member, public: public, tokenKey: ed25519.NewKeyFromSeed(seed)}, nil
}

// HasAuthority reports whether dir is a directory that Create made.
func HasAuthority(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, AuthorityDir, issuedFile))
	return err == nil
}

// Renew replaces the certificates that this authority signed, keys included.
// With no hosts, the gateway certificate keeps its present ones. An operator's
// own gateway certificate is left alone.
func (a *Authority) Renew(gatewayHosts []string) error {
	dir := filepath.Join(a.dir, MemberDir)
	// A certificate that is absent or damaged can still be replaced. It was noted when it was made, if at all.
	if _, err := load(filepath.Join(dir, MemberCertFile), parsePair); err == nil {
		if _, err := a.noteMemberCertificate(); err != nil {
			return err
		}
	}
	if err := errors.Join(a.writeDeleteKeys(), a.keepSignInKey(), a.noteIrrevocable()); err != nil {
		return err
	}
	names := a.nextMemberNames()
	generation := len(names) - 1
	if err := a.renewGateway(filepath.Join(dir, GatewayCertFile), gatewayHosts, generation); err != nil {
		return err
	}
	member := leafTemplate(MemberName, names, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
	if err := writeLeaf(filepath.Join(dir, MemberCertFile), member, a.member); err != nil {
		return err
	}
	_, err := a.noteMemberCertificate()
	return errors.Join(err, writeLeaf(filepath.Join(dir, localhostCertFile), gatewayTemplate([]string{"localhost", AnyMemberName}, generation), a.public))
}

func (a *Authority) renewGateway(path string, hosts []string, generation int) error {
	old, err := load(path, parsePair)
	switch {
	case errors.Is(err, fs.ErrNotExist) && len(hosts) > 0:
	case err != nil:
		return err
	case a.HasOwnGatewayCertificate() && len(hosts) > 0:
		return fmt.Errorf("%s is from another authority, so its hosts cannot be changed here; to replace it, delete it first", path)
	case a.HasOwnGatewayCertificate():
		return nil
	case len(hosts) == 0:
		hosts = slices.DeleteFunc(old.Leaf.DNSNames, isGatewayGenerationName)
		for _, ip := range old.Leaf.IPAddresses {
			hosts = append(hosts, ip.String())
		}
	}
	return writeLeaf(path, gatewayTemplate(hosts, generation), a.public)
}

// HasOwnGatewayCertificate reports whether the operator has put in a gateway certificate from another authority.
func (a *Authority) HasOwnGatewayCertificate() bool {
	cert, err := load(filepath.Join(a.dir, MemberDir, GatewayCertFile), parsePair)
	return err == nil && cert.Leaf.CheckSignatureFrom(a.public.Leaf) != nil
}

// NewToken signs a token that lasts until it is revoked, and records that it was issued.
func (a *Authority) NewToken(name string, scope Scope) (string, Grant, error) {
	return a.NewTokenUntil(name, scope, time.Time{})
}

// NewTokenUntil is NewToken for a token that expires, unless the time is zero. One that has roles needs no scope.
func (a *Authority) NewTokenUntil(name string, scope Scope, expires time.Time, roles ...string) (string, Grant, error) {
	grant, err := a.newGrant(name, scope, expires, roles...)
	if err != nil {
		return "", Grant{}, err
	}
	return signToken(a.tokenKey, grant), grant, nil
}

// NewSenderCertificate writes to path a client certificate that may ingest,
// for protocols that cannot carry a token. It is revoked as a token is.
func (a *Authority) NewSenderCertificate(name, path string) (Grant, error) {
	t := leafTemplate(name, nil, x509.ExtKeyUsageClientAuth)
	grant, err := a.newGrant(name, Ingest, t.NotAfter)
	if err != nil {
		return Grant{}, err
	}
	t.Subject.SerialNumber = grant.ID
	return grant, writeLeaf(path, t, a.public)
}

// entryStart begins each entry of issuedFile, and cannot occur within one.
const entryStart = `{"id":`

// Issued lists the tokens and sender certificates made here, oldest first.
func (a *Authority) Issued() ([]Grant, error) {
	return load(filepath.Join(a.dir, AuthorityDir, issuedFile), func(data []byte) (grants []Grant, err error) {
		for line := range bytes.Lines(data) {
			// An entry with no line end may have been cut short, and then nothing was handed out. The next one follows it at once.
			for i, entry := range bytes.Split(line, []byte(entryStart)) {
				if i > 0 {
					entry = append([]byte(entryStart), entry...)
				}
				var grant Grant
				if err := json.Unmarshal(entry, &grant); err == nil {
					grants = append(grants, grant)
				} else if bytes.HasSuffix(entry, []byte("\n")) {
					return nil, err
				}
			}
		}
		return grants, nil
	})
}

func (a *Authority) newGrant(name string, scope Scope, expires time.Time, roles ...string) (Grant, error) {
	grant, err := newGrant(name, scope, expires, roles)
	if err != nil {
		return Grant{}, err
	}
	f, err := os.OpenFile(filepath.Join(a.dir, AuthorityDir, issuedFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return Grant{}, err
	}
	return grant, errors.Join(json.NewEncoder(f).Encode(grant), f.Sync(), f.Close())
}

func writeLeaf(path string, t *x509.Certificate, signer *tls.Certificate) error {
	cert, key, err := issue(t, signer)
	if err != nil {
		return err
	}
	return writePrivate(path, append(cert, key...))
}

func writePrivate(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o600)
}
