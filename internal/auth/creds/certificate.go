package creds

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"time"
)

const (
	year          = 365 * 24 * time.Hour
	authorityLife = 30 * year
	leafLife      = 2 * year
	// A machine whose clock is far behind must still be able to join.
	backdating = year
	// Apple's systems refuse a server's certificate that spans more than this.
	maxServerSpan = 825 * 24 * time.Hour
)

func authorityTemplate(name string) *x509.Certificate {
	t := template(name, authorityLife)
	t.IsCA, t.MaxPathLenZero, t.KeyUsage = true, true, x509.KeyUsageCertSign
	return t
}

func leafTemplate(name string, hosts []string, uses ...x509.ExtKeyUsage) *x509.Certificate {
	t := template(name, leafLife)
	t.KeyUsage, t.ExtKeyUsage = x509.KeyUsageDigitalSignature, uses
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			t.IPAddresses = append(t.IPAddresses, ip)
		} else {
			t.DNSNames = append(t.DNSNames, host)
		}
	}
	return t
}

// gatewayTemplate is for a certificate that browsers and senders see.
func gatewayTemplate(hosts []string, generation int) *x509.Certificate {
	t := leafTemplate("Shardlight gateway", hosts, x509.ExtKeyUsageServerAuth)
	t.DNSNames = append(t.DNSNames, gatewayGenerationName(generation))
	t.NotBefore = t.NotAfter.Add(24*time.Hour - maxServerSpan)
	return t
}

func template(name string, life time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             now.Add(-backdating),
		NotAfter:              now.Add(life),
		BasicConstraintsValid: true,
	}
}

// issue makes a key and signs t for it, by itself if signer is nil. It returns
// the certificate and the key as PEM.
func issue(t *x509.Certificate, signer *tls.Certificate) (cert, key []byte, err error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: t, PrivateKey: private}
	}
	certDER, err := x509.CreateCertificate(rand.Reader, t, signer.Leaf, &private.PublicKey, signer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), nil
}

// parsePair reads a PEM file that holds both a certificate and its key.
func parsePair(data []byte) (*tls.Certificate, error) {
	pair, err := tls.X509KeyPair(data, data)
	return &pair, err
}
