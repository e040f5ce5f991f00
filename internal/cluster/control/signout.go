package control

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// signOut ends the sign-in that has the request's ID, or every present sign-in of the engineer whom it names.
func signOut(c *controller, d *draft, request api.AdminRequest) (string, error) {
	var name, message string
	switch {
	case len(request.Names) == 0 && creds.IsGrantID(request.ID):
		name, message = strings.ToLower(request.ID), "Signed out."
	case len(request.Names) == 1 && request.ID == "" && creds.IsEngineerName(request.Names[0]):
		name = settings.EverySignInOf(request.Names[0])
		message = "Any sign-ins whose e-mail address, user name or subject is " + request.Names[0] + " have ended. " +
			"The cluster keeps no list of sign-ins, so only the audit shows whether there were any. Only the provider can stop a new one."
	default:
		return "", badRequest{errors.New("give one engineer's name, as the audit shows it, or else the ID of one sign-in")}
	}
	now := time.Unix(0, c.changeTime()).UTC()
	at := now
	if request.ID == "" {
		at = settings.NextSignOut(d.read().Settings, now)
	}
	var change []settings.Entry
	if c.offered == nil { // A control that is recovering would also clear those that it has yet to hear of.
		change = settings.ForgetOldSignOuts(d.read().Settings, now)
	}
	change = slices.DeleteFunc(change, func(e settings.Entry) bool { return e.Name == name })
	return message, c.changeSettings(d, false, append(change, settings.SignOuts.Put(name, at))...)
}
