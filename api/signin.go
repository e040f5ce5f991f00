package api

import "time"

// Me is the reply of GET /api/v1/me: who the caller is, and what it may reach.
type Me struct {
	// Name is empty on a cluster with no credentials.
	Name  string   `json:"name,omitempty"`
	Roles []string `json:"roles"`
	// Read and Write name datasets.
	Read  []string `json:"read"`
	Write []string `json:"write"`
	// SignedIn is true for a sign-in through the provider, and false for a token. Only a sign-in has Groups.
	SignedIn bool      `json:"signed_in"`
	Groups   []string  `json:"groups,omitempty"`
	Expires  time.Time `json:"expires,omitzero"`
}

// SignInProof is the body of POST /api/v1/signin/token, by which a terminal collects a sign-in.
type SignInProof struct {
	// Code is what the browser brought to the terminal's port.
	Code string `json:"code"`
	// Verifier is the secret whose hash was the challenge, as in PKCE's S256.
	Verifier string `json:"verifier"`
}

// SignInToken is its reply.
type SignInToken struct {
	// Token is a bearer token.
	Token string `json:"token"`
}

// SignInOffer is the reply of GET /api/v1/signin/offer.
type SignInOffer struct {
	// Provider is the issuer's host, or empty if the gateway has none.
	Provider string `json:"provider,omitempty"`
	// Page is the address at which every sign-in ends, if the gateway has --oidc-redirect-url.
	Page string `json:"page,omitempty"`
}
