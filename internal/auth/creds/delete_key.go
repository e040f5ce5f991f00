package creds

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// A delete keeps its query for good, encrypted. So its key must outlive every certificate,
// and is derived from the token key, which never changes. Renew can thus replace a lost file.

func deriveDeleteKey(secret []byte) [32]byte {
	key, _ := hkdf.Key(sha256.New, secret, nil, "Shardlight's key for deletes", 32) // It fails only for a length of kilobytes.
	return [32]byte(key)
}

// writeDeleteKeys makes DeleteKeyFile, unless it exists: the operator may have added other clusters' keys.
// The second key is the one that members use while they have no such file.
func (a *Authority) writeDeleteKeys() error {
	path := filepath.Join(a.dir, MemberDir, DeleteKeyFile)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	seed := a.tokenKey.Seed()
	return writePrivate(path, fmt.Appendf(nil, "%x\n%x\n", deriveDeleteKey(seed), deriveDeleteKey(a.tokenKey[len(seed):])))
}

func parseDeleteKeys(data []byte) (keys [][32]byte, err error) {
	for _, text := range bytes.Fields(data) {
		key, err := parseKey(text)
		if err != nil {
			return nil, err
		}
		keys = append(keys, [32]byte(key))
	}
	return keys, nil
}

func (m *Member) loadDeleteKeys() (err error) {
	m.deleteKeys, err = newOptional(filepath.Join(m.Dir, DeleteKeyFile), parseDeleteKeys)
	return err
}

// DeleteKeys returns the keys for the queries of deletes, the one that encrypts first. A nil Member has none.
// Credentials from before DeleteKeyFile have only a key that is derived from token.pub, which members never show.
func (m *Member) DeleteKeys() [][32]byte {
	if m == nil {
		return nil
	}
	keys := m.deleteKeys.get()
	return append(keys[:len(keys):len(keys)], deriveDeleteKey(m.tokenKey))
}

// Fingerprint names the credentials, and gives no key away. Renewing them keeps it. A nil Member's is empty.
func (m *Member) Fingerprint() string {
	if m == nil {
		return ""
	}
	return fingerprintOf(deriveDeleteKey(m.tokenKey))
}

// Succeeds reports whether these are the credentials that have a Fingerprint, or have been given their DeleteKeyFile.
func (m *Member) Succeeds(fingerprint string) bool {
	return fingerprint == "" || slices.ContainsFunc(m.DeleteKeys(), func(key [32]byte) bool { return fingerprintOf(key) == fingerprint })
}

func fingerprintOf(key [32]byte) string { return fmt.Sprintf("%.16x", sha256.Sum256(key[:])) }
