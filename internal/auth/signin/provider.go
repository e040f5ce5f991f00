package signin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"
)

// providerPatience bounds each request to the provider.
const providerPatience = 10 * time.Second

// provider is the OpenID provider. It is first asked when somebody signs in, so a gateway starts while it is down.
type provider struct {
	config      Config
	secret      string
	client      *http.Client
	discovered  atomic.Pointer[discovery]
	discovering singleflight.Group
}

// discoveryLife is how long a provider's addresses and scopes are taken not to change.
const discoveryLife = time.Minute

type discovery struct {
	*oidc.Provider
	at time.Time
}

func (p *provider) discover() (*oidc.Provider, error) {
	if known := p.discovered.Load(); known != nil && time.Since(known.at) < discoveryLife {
		return known.Provider, nil
	}
	_, err, _ := p.discovering.Do("", func() (any, error) {
		found, err := oidc.NewProvider(oidc.ClientContext(context.Background(), p.client), p.config.Issuer)
		if err == nil {
			p.discovered.Store(&discovery{found, time.Now()})
		}
		return nil, err
	})
	if known := p.discovered.Load(); known != nil { // An old one is better than none.
		return known.Provider, nil
	}
	return nil, err
}

// oauth asks for groups only where the provider offers that scope, since some refuse one that they do not know.
func (p *provider) oauth(found *oidc.Provider, redirect string) *oauth2.Config {
	scopes := []string{oidc.ScopeOpenID, "profile", "email"}
	var offered struct {
		Scopes []string `json:"scopes_supported"`
	}
	if found.Claims(&offered) == nil && slices.Contains(offered.Scopes, "groups") {
		scopes = append(scopes, "groups")
	}
	return &oauth2.Config{ClientID: p.config.ClientID, ClientSecret: p.secret, Endpoint: found.Endpoint(), RedirectURL: redirect, Scopes: scopes}
}

// address returns where the browser goes to sign in.
func (p *provider) address(a attempt) (string, error) {
	found, err := p.discover()
	if err != nil {
		return "", err
	}
	return p.oauth(found, a.Redirect).AuthCodeURL(a.State, oidc.Nonce(a.Nonce), oauth2.S256ChallengeOption(a.Verifier)), nil
}

// identify exchanges the code that the browser came back with.
func (p *provider) identify(ctx context.Context, a attempt, code string) (engineer, error) {
	found, err := p.discover()
	if err != nil {
		return engineer{}, err
	}
	ctx = oidc.ClientContext(ctx, p.client)
	token, err := p.oauth(found, a.Redirect).Exchange(ctx, code, oauth2.VerifierOption(a.Verifier))
	if refused, ok := errors.AsType[*oauth2.RetrieveError](err); ok { // The provider's own words may quote the client's secret.
		return engineer{}, fmt.Errorf("it answered %s %s", refused.Response.Status, refused.ErrorCode)
	} else if err != nil {
		return engineer{}, err
	}
	rawID, _ := token.Extra("id_token").(string)
	id, err := found.Verifier(&oidc.Config{ClientID: p.config.ClientID}).Verify(ctx, rawID)
	if err != nil {
		return engineer{}, err
	}
	if id.Nonce != a.Nonce {
		return engineer{}, errors.New("its ID token was made for another sign-in")
	}
	stated := claims{}
	if err := id.Claims(&stated); err != nil {
		return engineer{}, err
	}
	if party := stated.text("azp"); party != "" && party != p.config.ClientID {
		return engineer{}, errors.New("its ID token was made for another client")
	}
	more, err := userInfo(ctx, found, token, id.Subject)
	// After any other failure, an engineer would have another name than at their last sign-in.
	hasName := stated.get("email") != nil || errors.Is(err, errRefused)
	if err != nil && (!hasName || stated.get(p.config.GroupsClaim) == nil) {
		return engineer{}, err
	}
	return engineerOf(stated, more, p.config.GroupsClaim)
}

// errRefused is for providers that refuse every request for the user information, and put all in the ID token.
var errRefused = errors.New("it refuses to give the user information")

// lastStatus is an http.RoundTripper that keeps the status, which package oidc gives only as text.
type lastStatus int

func (s *lastStatus) RoundTrip(r *http.Request) (*http.Response, error) {
	reply, err := http.DefaultTransport.RoundTrip(r)
	if err == nil {
		*s = lastStatus(reply.StatusCode)
	}
	return reply, err
}

func (s *lastStatus) isRefusal() bool { return *s/100 == 4 && *s != http.StatusTooManyRequests }

func userInfo(ctx context.Context, found *oidc.Provider, token *oauth2.Token, subject string) (stated claims, _ error) {
	if found.UserInfoEndpoint() == "" {
		return claims{}, nil
	}
	var replies lastStatus
	ctx = oidc.ClientContext(ctx, &http.Client{Timeout: providerPatience, Transport: &replies})
	info, err := found.UserInfo(ctx, oauth2.StaticTokenSource(token))
	if replies.isRefusal() {
		return nil, errors.Join(errRefused, err)
	}
	if err != nil {
		return nil, err
	}
	if info.Subject != subject || info.Claims(&stated) != nil {
		return nil, errors.New("its user information does not match its ID token")
	}
	return stated, nil
}
