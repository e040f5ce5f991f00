package creds

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// noteMemberCertificate records the serial number of the members' certificate, so that it can be revoked once it is replaced.
func (a *Authority) noteMemberCertificate() (serial *big.Int, _ error) {
	cert, err := load(filepath.Join(a.dir, MemberDir, MemberCertFile), parsePair)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(a.dir, AuthorityDir, memberSerialsFile)
	noted, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if text := cert.Leaf.SerialNumber.Text(16); !slices.Contains(strings.Fields(string(noted)), text) {
		return cert.Leaf.SerialNumber, writePrivate(path, fmt.Appendln(noted, text))
	}
	return cert.Leaf.SerialNumber, nil
}

// RevokeReplaced writes RevokedMembersFile, with every members' certificate that Renew has replaced, and returns their number.
// It also rewrites PublicCAFile, to shut out the gateway certificates that were replaced with them,
// and replaces SignInKeyFile, with which a thief could sign in as anybody.
func (a *Authority) RevokeReplaced() (int, error) {
	present, err := a.noteMemberCertificate()
	if err != nil {
		return 0, err
	}
	noted, err := os.ReadFile(filepath.Join(a.dir, AuthorityDir, memberSerialsFile))
	if err != nil {
		return 0, err
	}
	now := time.Now()
	list := &x509.RevocationList{Number: big.NewInt(now.UnixNano()), ThisUpdate: now, NextUpdate: now.Add(authorityLife)}
	for text := range strings.FieldsSeq(string(noted)) {
		serial, ok := new(big.Int).SetString(text, 16)
		if !ok {
			return 0, fmt.Errorf("%s: %q is no serial number", memberSerialsFile, text)
		}
		if serial.Cmp(present) != 0 {
			list.RevokedCertificateEntries = append(list.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: serial, RevocationTime: now})
		}
	}
	if len(list.RevokedCertificateEntries) == 0 {
		return 0, errors.New("the members' certificate has not been replaced: run `shardlight credentials renew`, and copy the new one to every member first")
	}
	// The authority was not made for signing lists. Members trust this one for where it lies, as they do the authority itself.
	issuer := *a.member.Leaf
	issuer.KeyUsage |= x509.KeyUsageCRLSign
	data, err := x509.CreateRevocationList(rand.Reader, list, &issuer, a.member.PrivateKey.(crypto.Signer))
	if err != nil {
		return 0, err
	}
	err = writePrivate(filepath.Join(a.dir, MemberDir, RevokedMembersFile), data)
	return len(list.RevokedCertificateEntries), errors.Join(err, a.demandGeneration(), a.excludeReplacedGateways(), a.replaceSignInKey())
}

// loadRevoked reads the list of revoked certificates, which a directory need not have.
func (m *Member) loadRevoked() (err error) {
	if err := m.loadGeneration(); err != nil {
		return err
	}
	m.revoked, err = newOptional(filepath.Join(m.Dir, RevokedMembersFile), x509.ParseRevocationList)
	if err == nil && m.isRevoked(m.member.get().Leaf) {
		return fmt.Errorf("%s in %s has been revoked: copy all of the %q directory again. If it is the latest, "+
			"put this directory's %q into the credentials' %[3]q, and renew them with this release", MemberCertFile, m.Dir, MemberDir, generationFile)
	}
	m.member.parse = func(data []byte) (*tls.Certificate, error) { // A running member keeps the certificate that the others accept.
		cert, err := parsePair(data)
		if err == nil && m.isRevoked(cert.Leaf) {
			return nil, errors.New("it has been revoked")
		}
		return cert, err
	}
	return err
}

func (m *Member) isRevoked(cert *x509.Certificate) bool {
	list := m.revoked.get()
	return cert.VerifyHostname(m.PeerName()) != nil || list != nil && slices.ContainsFunc(list.RevokedCertificateEntries, func(e x509.RevocationListEntry) bool {
		return e.SerialNumber.Cmp(cert.SerialNumber) == 0
	})
}

func (m *Member) refuseRevoked(state tls.ConnectionState) error {
	if len(state.PeerCertificates) > 0 && m.isRevoked(state.PeerCertificates[0]) { // no other can stand between it and the authority
		return errors.New("the other member's certificate has been revoked")
	}
	return nil
}

// RevokedFile returns the path of the list of revoked certificates, for libraries that want one, or "" if there is none.
func (m *Member) RevokedFile() string {
	if m.revoked.get() == nil {
		return ""
	}
	return m.revoked.path
}
