package creds

import (
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Each members' certificate is of a generation, and has a name for that and for every one before it. So to demand
// one name shuts out all earlier certificates, noted or not, and no later one. Etcd can demand a name in both directions.

func generationName(n int) string { return fmt.Sprintf("generation-%d.%s", n, MemberName) }

// generationOf returns 0 for a certificate from a release that had none.
func generationOf(cert *x509.Certificate) (n int) {
	for cert.VerifyHostname(generationName(n+1)) == nil {
		n++
	}
	return n
}

func parseGeneration(data []byte) (n int, _ error) {
	_, err := fmt.Sscanf(string(data), "%d\n", &n)
	return n, err
}

// nextMemberNames returns those of a new members' certificate. Any one of three files is enough to pass what members may demand.
func (a *Authority) nextMemberNames() []string {
	dir := filepath.Join(a.dir, MemberDir)
	last, _ := load(filepath.Join(dir, generationFile), parseGeneration) // each may be absent or damaged
	noted, _ := os.ReadFile(filepath.Join(a.dir, AuthorityDir, memberSerialsFile))
	last = max(last, len(strings.Fields(string(noted))))
	if cert, err := load(filepath.Join(dir, MemberCertFile), parsePair); err == nil {
		last = max(last, generationOf(cert.Leaf))
	}
	names := []string{MemberName}
	for n := range last + 1 {
		names = append(names, generationName(n+1))
	}
	return names
}

// demandGeneration shuts out the generations before that of the present members' certificate.
func (a *Authority) demandGeneration() error {
	cert, err := load(filepath.Join(a.dir, MemberDir, MemberCertFile), parsePair)
	if err != nil {
		return err
	}
	return writePrivate(filepath.Join(a.dir, MemberDir, generationFile), fmt.Appendln(nil, generationOf(cert.Leaf)))
}

// loadGeneration reads the oldest generation that is let in, which a directory need not name.
func (m *Member) loadGeneration() (err error) {
	m.generation, err = newOptional(filepath.Join(m.Dir, generationFile), parseGeneration)
	return err
}

// PeerName returns a name that another member's certificate must have, for libraries that can demand one.
func (m *Member) PeerName() string {
	if n := m.generation.get(); n > 0 {
		return generationName(n)
	}
	return MemberName
}
