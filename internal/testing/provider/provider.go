// Package provider runs an OpenID provider on loopback, for tests of signing in.
package provider

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/oauth2-proxy/mockoidc"
)

// Provider signs in whoever is next, and asks for no password.
type Provider struct {
	*mockoidc.MockOIDC
	SecretFile string
}

// Start returns a provider that runs until the test ends, or until its Shutdown.
func Start(t testing.TB) *Provider {
	server, err := mockoidc.Run()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Server.Close() })
	p := &Provider{MockOIDC: server, SecretFile: filepath.Join(t.TempDir(), "secret")}
	if err := os.WriteFile(p.SecretFile, []byte(server.ClientSecret+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return p
}

// Flags make a gateway use the provider.
func (p *Provider) Flags() []string {
	return []string{"--oidc-issuer", p.Issuer(), "--oidc-client-id", p.ClientID, "--oidc-client-secret-file", p.SecretFile}
}

// Next queues the engineer NAME@example.com.
func (p *Provider) Next(name string, groups ...string) {
	p.QueueUser(&mockoidc.MockUser{Subject: "id-" + name, Email: name + "@example.com", EmailVerified: true, Groups: groups})
}
