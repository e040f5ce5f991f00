package signin

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/auth/creds"
)

// engineer is whom the provider vouches for.
type engineer struct {
	subject, name string
	// aliases are the other names by which an admin may know them.
	aliases []string
	groups  []string
}

// claims are one of the provider's statements: the ID token, or the user information.
type claims map[string]json.RawMessage

// get returns nil for a claim that is absent or null. A name may be a path, as in realm_access.roles.
func (c claims) get(name string) json.RawMessage {
	if value := c[name]; value != nil && string(value) != "null" {
		return value
	}
	for key, value := range c {
		var inner claims
		if rest, ok := strings.CutPrefix(name, key+"."); ok && json.Unmarshal(value, &inner) == nil {
			if found := inner.get(rest); found != nil {
				return found
			}
		}
	}
	return nil
}

func (c claims) text(name string) (text string) {
	_ = json.Unmarshal(c.get(name), &text) // A claim of another type counts as absent.
	return text
}

// unreadable is a statement that the provider did make, and that names no engineer or no groups that can be used.
type unreadable struct{ error }

// engineerOf goes by the ID token, and by the user information for what that lacks.
// It does not go by an e-mail address that either calls unverified, since that could be anybody's.
func engineerOf(id, info claims, groupsClaim string) (engineer, error) {
	text := func(name string) string { return cmp.Or(id.text(name), info.text(name)) }
	email := text("email")
	var names []string
	for _, c := range []claims{id, info} {
		if string(c["email_verified"]) == "false" || c.text("email_verified") == "false" {
			email = ""
		}
		names = append(names, c.text("sub"), c.text("email"), c.text("preferred_username"))
	}
	e := engineer{subject: text("sub"), name: cmp.Or(email, text("preferred_username"), text("sub"))}
	if !creds.IsEngineerName(e.name) {
		return engineer{}, unreadable{fmt.Errorf("the name that it gave is not 1 to %d bytes of text", creds.MaxEngineerNameBytes)}
	}
	for _, name := range names {
		if creds.IsEngineerName(name) && name != e.name && !slices.Contains(e.aliases, name) {
			e.aliases = append(e.aliases, name)
		}
	}

	stated := id
	if id.get(groupsClaim) == nil {
		stated = info
	}
	distributed := "_claim_names." + groupsClaim // OpenID Connect Core, 5.6.2
	switch list := stated.get(groupsClaim); {
	case stated.text(groupsClaim) != "":
		e.groups = []string{stated.text(groupsClaim)}
	case list != nil && json.Unmarshal(list, &e.groups) != nil:
		return engineer{}, unreadable{fmt.Errorf("its claim %q is not a list of names", groupsClaim)}
	case list == nil && text(distributed) != "":
		return engineer{}, unreadable{fmt.Errorf("it left out the claim %q, as some do for too many groups; have it state only those that are assigned to this application", groupsClaim)}
	}
	return e, nil
}
