package signin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"

	"github.com/shardlight/shardlight/internal/auth/creds"
)

// providerPatience bounds each request to the provider.
const providerPatience = 10 * time.Second

// provider is the OpenID provider. It is first asked when somebody signs in, so a gateway starts while it is down.
type provider struct {
	config      Config
	secret      string
	client      *http.Client
	discovered  atomic.Pointer[oidc.Provider]
	discovering singleflight.Group
}

func (p *provider) discover() (*oidc.Provider, error) {
	if known := p.discovered.Load(); known != nil {
		return known, nil
	}
	_, err, _ := p.discovering.Do("", func() (any, error) {
		found, err := oidc.NewProvider(oidc.ClientContext(context.Background(), p.client), p.config.Issuer)
		if err == nil {
			p.discovered.Store(found)
		}
		return nil, err
	})
	return p.discovered.Load(), err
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

// engineer is whom the provider vouches for.
type engineer struct {
	subject, name string
	groups        []string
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
	if stated[p.config.GroupsClaim] == nil && found.UserInfoEndpoint() != "" { // Some providers keep ID tokens small.
		info, err := found.UserInfo(ctx, oauth2.StaticTokenSource(token))
		if err != nil {
			return engineer{}, err
		}
		if info.Subject != id.Subject || info.Claims(&stated) != nil {
			return engineer{}, errors.New("its user information does not match its ID token")
		}
	}
	return stated.engineer(p.config.GroupsClaim)
}

// claims are what the provider states of an engineer.
type claims map[string]json.RawMessage

func (c claims) text(name string) (text string) {
	_ = json.Unmarshal(c[name], &text) // A claim of another type counts as absent.
	return text
}

// engineer does not go by an e-mail address that the provider has not verified, since that could be anybody's.
func (c claims) engineer(groupsClaim string) (engineer, error) {
	email := c.text("email")
	if string(c["email_verified"]) == "false" || c.text("email_verified") == "false" {
		email = ""
	}
	e := engineer{subject: c.text("sub"), name: cmp.Or(email, c.text("preferred_username"), c.text("sub"))}
	if !creds.IsEngineerName(e.name) {
		return engineer{}, fmt.Errorf("the name that it gave is not 1 to %d bytes of text", creds.MaxEngineerNameBytes)
	}
	if only := c.text(groupsClaim); only != "" {
		e.groups = []string{only}
	} else if list := c[groupsClaim]; list != nil && json.Unmarshal(list, &e.groups) != nil {
		return engineer{}, fmt.Errorf("its claim %q is not a list of names", groupsClaim)
	}
	return e, nil
}
