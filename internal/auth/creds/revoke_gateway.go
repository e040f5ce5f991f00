package creds

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Few clients read a list of revoked certificates, but most heed the names that an authority excludes. So each certificate that
// clients see has a name for its generation, and PublicCAFile is signed again with the earlier names excluded. The authority keeps
// its subject and key, so a client that has yet to get the new file still trusts the present certificate.

const gatewayGenerationSuffix = ".gateway.shardlight.internal"

func gatewayGenerationName(n int) string {
	return fmt.Sprintf("generation-%d%s", n, gatewayGenerationSuffix)
}

func isGatewayGenerationName(name string) bool {
	return strings.HasSuffix(name, gatewayGenerationSuffix)
}

// noteIrrevocable comes before the gateway certificate is replaced.
func (a *Authority) noteIrrevocable() error {
	cert, err := load(filepath.Join(a.dir, MemberDir, GatewayCertFile), parsePair)
	if err != nil || a.HasOwnGatewayCertificate() { // Ours has been replaced by hand, and was made with the members' one.
		cert, err = load(filepath.Join(a.dir, MemberDir, MemberCertFile), parsePair)
	}
	if err == nil && generationOf(cert.Leaf) == 0 && !slices.ContainsFunc(cert.Leaf.DNSNames, isGatewayGenerationName) {
		return writePrivate(filepath.Join(a.dir, AuthorityDir, irrevocableFile), cert.Leaf.Raw)
	}
	return nil
}

// CheckRevoked fails if Renew has replaced a gateway certificate that RevokeReplaced cannot shut out.
func (a *Authority) CheckRevoked() error {
	cert, err := load(filepath.Join(a.dir, AuthorityDir, irrevocableFile), x509.ParseCertificate)
	switch {
	case errors.Is(err, fs.ErrNotExist) || err == nil && time.Now().After(cert.NotAfter):
		return nil
	case err != nil:
		return err
	}
	return fmt.Errorf("clients will trust a replaced gateway certificate until %s, since an earlier release made it. If it may have been stolen, create new credentials",
		cert.NotAfter.Format(time.DateOnly))
}

// excludeReplacedGateways makes both copies of PublicCAFile refuse the generations before the present one.
func (a *Authority) excludeReplacedGateways() error {
	dir := filepath.Join(a.dir, MemberDir)
	member, err := load(filepath.Join(dir, MemberCertFile), parsePair)
	if err != nil {
		return err
	}
	var present []string // An earlier release renews a certificate with the names that it had.
	for _, file := range []string{GatewayCertFile, localhostCertFile} {
		if cert, err := load(filepath.Join(dir, file), parsePair); err == nil {
			present = append(present, cert.Leaf.DNSNames...)
		}
	}
	t := *a.public.Leaf
	t.SerialNumber = nil // A new one is drawn.
	for n := 1; n < generationOf(member.Leaf); n++ {
		if name := gatewayGenerationName(n); !slices.Contains(present, name) {
			t.ExcludedDNSDomains = append(t.ExcludedDNSDomains, name)
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, &t, &t, t.PublicKey, a.public.PrivateKey)
	if err != nil {
		return err
	}
	return errors.Join(a.replacePublicCA(filepath.Join(a.dir, PublicCAFile), der), a.replacePublicCA(filepath.Join(dir, PublicCAFile), der))
}

// replacePublicCA keeps any other authority that the operator has added to the file.
func (a *Authority) replacePublicCA(path string, der []byte) error {
	old, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	data := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	for block, rest := pem.Decode(old); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err != nil || !bytes.Equal(cert.RawSubjectPublicKeyInfo, a.public.Leaf.RawSubjectPublicKeyInfo) {
			data = append(data, pem.EncodeToMemory(block)...)
		}
	}
	return writePrivate(path, data)
}
