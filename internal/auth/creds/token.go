package creds

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/settings"
)

// Scope is what a request needs, and the built-in role that permits it.
type Scope string

// The scopes. Admin permits everything. Proxy permits searches, in the name of an engineer.
const (
	Ingest  Scope = settings.IngestRole
	Search  Scope = settings.SearchRole
	Metrics Scope = settings.MetricsRole
	Admin   Scope = settings.AdminRole
	Proxy   Scope = settings.ProxyRole
)

// Grant is what a token, a sender's certificate or a sign-in states. It is no secret.
type Grant struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Scope is a token's built-in role, if it has one. Roles are its others, which the settings define.
	Scope Scope    `json:"scope"`
	Roles []string `json:"roles,omitempty"`
	// Groups are those of an engineer who signed in.
	Groups []string `json:"groups,omitempty"`
	// Aliases are the engineer's other names at the provider.
	Aliases []string `json:"aliases,omitzero"`
	// Issued is not part of a token. In a sign-in it comes from no clock: it is just after
	// the engineer's last sign-out that the gateway knew of, so that every other sign-out ends it.
	Issued time.Time `json:"issued"`
	// Expires is zero for a token that lasts until it is revoked.
	Expires time.Time `json:"expires,omitzero"`

	// keySum names the key that opened a sign-in.
	keySum [sha256.Size]byte
}

// AllRoles returns a new list of the grant's scope and roles.
func (g Grant) AllRoles() []string {
	if g.Scope == "" {
		return slices.Clone(g.Roles)
	}
	return append([]string{string(g.Scope)}, g.Roles...)
}

// addRoles puts each role in Scope or in Roles.
func (g *Grant) addRoles(roles []string) error {
	for _, role := range roles {
		switch {
		case settings.CheckRoleName(role) != nil:
			return settings.CheckRoleName(role)
		case slices.Contains(g.AllRoles(), role):
		case !settings.IsBuiltinRole(role):
			g.Roles = append(g.Roles, role)
		case g.Scope != "":
			return fmt.Errorf("a token can have only one scope, and not both %s and %s", g.Scope, role)
		default:
			g.Scope = Scope(role)
		}
	}
	return nil
}

// Expired reports whether the grant has run out by now.
func (g Grant) Expired(now time.Time) bool { return !g.Expires.IsZero() && !now.Before(g.Expires) }

// RevokedBy reports whether a cluster's list of revoked IDs covers the grant. A cluster has no list of
// tokens, and so cannot tell an ID from a name of the same form, such as "alertmanager". An entry stands for both.
func (g Grant) RevokedBy(ids []string) bool {
	nameCounts := IsGrantID(g.Name)
	return slices.ContainsFunc(ids, func(id string) bool {
		return strings.EqualFold(id, g.ID) || nameCounts && strings.EqualFold(id, g.Name)
	})
}

// ErrBadToken reports a token that this cluster did not sign.
var ErrBadToken = errors.New("the token is not one of this cluster's")

// A token is "sl1.ROLES.ID.NAME.SIGNATURE". One that expires is
// "sl2.ROLES.ID.EXPIRES.NAME.SIGNATURE", with the time in Unix seconds. The
// Ed25519 signature, in URL-safe base64, covers all before its dot.
const lastingVersion, expiringVersion = "sl1", "sl2"

// roleSeparator needs no escape in a URL, where shippers put their tokens.
const roleSeparator = "~"

const idLength = 12

var (
	validID       = regexp.MustCompile(`^[A-Za-z2-7]*$`)
	signatureText = base64.RawURLEncoding.Strict()
)

// IsGrantID reports whether s has the form of a Grant's ID, in either letter case.
func IsGrantID(s string) bool { return len(s) == idLength && validID.MatchString(s) }

func newGrant(name string, scope Scope, expires time.Time, roles []string) (Grant, error) {
	if scope == "" && len(roles) == 0 {
		return Grant{}, errors.New("a token needs a role, or a scope: ingest, search, metrics, admin or proxy")
	}
	if scope != "" && !settings.IsBuiltinRole(string(scope)) {
		return Grant{}, fmt.Errorf("scope %q is not ingest, search, metrics, admin or proxy", scope)
	}
	if settings.CheckTokenName(name) != nil {
		return Grant{}, fmt.Errorf("name %q must be 1 to 64 letters, digits or characters from _.@-", name)
	}
	grant := Grant{
		ID: newID(), Name: name, Scope: scope,
		Issued: time.Now().UTC().Truncate(time.Second), Expires: expires.UTC().Truncate(time.Second),
	}
	err := grant.addRoles(roles)
	return grant, err
}

// IsCheckedID reports whether an ID, read as a number, is a multiple of a prime, as every new one is. So it fails
// if a character is wrong, or two have changed places. Nearly all IDs from before 0.3.2 fail too.
func IsCheckedID(id string) bool {
	n, err := strconv.ParseUint(id, 36, 64)
	return err == nil && IsGrantID(id) && n%1021 == 0
}

func newID() string {
	for {
		if id := strings.ToLower(rand.Text()[:idLength]); IsCheckedID(id) {
			return id
		}
	}
}

func signToken(key ed25519.PrivateKey, g Grant) string {
	roles := strings.Join(g.AllRoles(), roleSeparator)
	parts := []string{lastingVersion, roles, g.ID, g.Name}
	if !g.Expires.IsZero() {
		parts = []string{expiringVersion, roles, g.ID, strconv.FormatInt(g.Expires.Unix(), 10), g.Name}
	}
	claim := strings.Join(parts, ".")
	return claim + "." + signatureText.EncodeToString(ed25519.Sign(key, []byte(claim)))
}

func verifyToken(key ed25519.PublicKey, token string) (Grant, error) {
	dot := strings.LastIndexByte(token, '.')
	if dot < 0 {
		return Grant{}, ErrBadToken
	}
	signature, err := signatureText.DecodeString(token[dot+1:])
	parts := strings.SplitN(token[:dot], ".", 4)
	if err != nil || strings.ContainsAny(token, "\r\n") || len(parts) != 4 || !ed25519.Verify(key, []byte(token[:dot]), signature) {
		return Grant{}, ErrBadToken
	}
	grant := Grant{ID: parts[2], Name: parts[3]}
	if grant.addRoles(strings.Split(parts[1], roleSeparator)) != nil {
		return Grant{}, ErrBadToken
	}
	if parts[0] == lastingVersion {
		return grant, nil
	}
	expires, name, _ := strings.Cut(grant.Name, ".")
	seconds, err := strconv.ParseInt(expires, 10, 64)
	if err != nil || parts[0] != expiringVersion {
		return Grant{}, ErrBadToken
	}
	grant.Name, grant.Expires = name, time.Unix(seconds, 0).UTC()
	return grant, nil
}

// parseKey reads a public key or a private key's seed: 32 bytes, in hex, however that is spaced or wrapped.
func parseKey(data []byte) ([]byte, error) {
	key, err := hex.AppendDecode(nil, bytes.Join(bytes.Fields(bytes.TrimPrefix(data, []byte("\ufeff"))), nil))
	if err != nil || len(key) != ed25519.SeedSize {
		return nil, errors.New("not a key of 32 bytes in hex, as `openssl rand -hex 32` prints one")
	}
	return key, nil
}
