package settings

import (
	"errors"
	"regexp"
)

// Revoked names the tokens that every member refuses. Nothing removes an entry, so none is in a settings file.
var Revoked = register(Kind[struct{}]{Name: "revoked", Shape: Unlisted, Max: 10_000})

var tokenName = regexp.MustCompile(`^[A-Za-z0-9_.@-]{1,64}$`)

// CheckTokenName refuses what cannot be a token's name. It does not echo that, which may be the token itself.
func CheckTokenName(name string) error {
	if !tokenName.MatchString(name) {
		return errors.New("a token's name is 1 to 64 letters, digits or characters from _.@-, as `shardlight token list` shows it")
	}
	return nil
}
