package creds

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/settings"
)

// Gateways cannot sign tokens, so a sign-in is sealed with a key that all members share. It is
// "sls." and then a Grant, as Seal gives it. Any gateway can open one, with the provider and control down.
const signInPrefix = "sls."

// MaxEngineerNameBytes is the length of the longest e-mail address.
const MaxEngineerNameBytes = 254

// IsEngineerName reports whether name can stand for a person in the audit.
func IsEngineerName(name string) bool {
	return name != "" && len(name) <= MaxEngineerNameBytes && utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl)
}

// IsSignIn reports whether the grant is an engineer's sign-in, whose roles all come from its groups.
func (g Grant) IsSignIn() bool { return g.ID != "" && g.Scope == "" && len(g.Roles) == 0 }

// NewSignIn returns the grant of an engineer who has just signed in.
func NewSignIn(name string, groups []string) Grant {
	now := time.Now().UTC()
	return Grant{ID: newID(), Name: name, Aliases: []string{}, Groups: groups, Issued: now, Expires: now.Add(settings.SignInLife).Truncate(time.Second)}
}

// Names returns every name that a sign-in's engineer has, or nil if it does not list them, as none from 0.3.0 does.
func (g Grant) Names() []string {
	if g.Aliases == nil {
		return nil
	}
	return append([]string{g.Name}, g.Aliases...)
}

// SignInToken returns the secret form of a sign-in, which serves as a cookie or as a bearer token.
func (m *Member) SignInToken(g Grant) string { return signInPrefix + m.Seal(signInPrefix, g) }

func (m *Member) verifySignIn(sealed string) (g Grant, _ error) {
	key := m.usableSignInKey()
	if !key.open(signInPrefix, sealed, &g) || !g.IsSignIn() {
		return Grant{}, errors.New("the sign-in is not one of this cluster's; sign in again")
	}
	g.keySum = key.sum
	return g, nil
}

// HasKeyOf reports whether Verify would still open a sign-in that it has returned.
func (m *Member) HasKeyOf(g Grant) bool {
	key := m.usableSignInKey()
	return key != nil && key.sum == g.keySum
}

type signInKey struct {
	cipher.AEAD
	sum [sha256.Size]byte
}

// usableSignInKey returns nil if the file has been spoilt or removed. Whoever did that meant to end the old key.
func (m *Member) usableSignInKey() *signInKey {
	if m.signInKey.failure() != nil {
		return nil
	}
	return m.signInKey.get()
}

// CheckSignInKey returns an error unless the member can Seal.
func (m *Member) CheckSignInKey() error {
	if err := m.signInKey.failure(); err != nil {
		return err
	}
	if m.signInKey.get() == nil {
		return fmt.Errorf("%s has no %s: run `shardlight credentials renew`, and copy %q to every gateway again", m.Dir, SignInKeyFile, MemberDir)
	}
	return nil
}

// Seal encrypts a value's JSON, in URL-safe base64. Only Open, for the same purpose, gives it back.
func (m *Member) Seal(purpose string, value any) string {
	plain, err := json.Marshal(value)
	if err != nil {
		panic(err) // Callers seal plain data.
	}
	return signatureText.EncodeToString(m.signInKey.get().Seal(nil, nil, plain, []byte(purpose)))
}

// Open reports whether a member sealed the text for that purpose, and if so fills in value.
func (m *Member) Open(purpose, text string, value any) bool {
	return m.usableSignInKey().open(purpose, text, value)
}

func (key *signInKey) open(purpose, text string, value any) bool {
	sealed, err := signatureText.DecodeString(text)
	if err != nil || key == nil {
		return false
	}
	plain, err := key.Open(nil, nil, sealed, []byte(purpose))
	return err == nil && json.Unmarshal(plain, value) == nil
}

func parseSignInKey(data []byte) (*signInKey, error) {
	key, err := parseKey(data)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &signInKey{aead, sha256.Sum256(key)}, err
}

// keepSignInKey makes SignInKeyFile unless it exists, so that renewing signs nobody out.
func (a *Authority) keepSignInKey() error {
	if _, err := os.Stat(filepath.Join(a.dir, MemberDir, SignInKeyFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return a.replaceSignInKey()
}

func (a *Authority) replaceSignInKey() error {
	var key [32]byte
	rand.Read(key[:])
	return writePrivate(filepath.Join(a.dir, MemberDir, SignInKeyFile), fmt.Appendf(nil, "%x\n", key))
}
