package signin

import (
	"context"
	"net/http"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// signOutPatience is how long an engineer waits for control, when signing out.
const signOutPatience = 3 * time.Second

// Me tells a guarded client who it is. current returns the cluster's settings.
func Me(current func() settings.Set) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who, datasets := guard.PrincipalOf(r.Context()), settings.Datasets.Names(current())
		grant := who.Grant()
		writeJSON(w, api.Me{
			Name: who.Name, Roles: append([]string{}, who.Roles...), SignedIn: grant.IsSignIn(), Groups: grant.Groups, Expires: grant.Expires,
			Read:  settings.Without(datasets, func(name string) bool { return !who.MayRead(name) }),
			Write: settings.Without(datasets, func(name string) bool { return !who.MayWrite(name) }),
		})
	})
}

// SignOut removes a guarded client's cookie, and calls end to have every gateway refuse any copy of its sign-in.
func SignOut(end func(ctx context.Context, id string) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		grant := guard.PrincipalOf(r.Context()).Grant()
		if !grant.IsSignIn() {
			guard.Refuse(w, r, refusal(http.StatusBadRequest, "this is no sign-in; a token is ended by `shardlight token revoke`"))
			return
		}
		setCookie(w, guard.CookieName, "", 0, http.SameSiteStrictMode)
		// The guard ends this request's context as soon as the sign-in has ended.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), signOutPatience)
		defer cancel()
		if end(ctx, grant.ID) != nil {
			guard.Refuse(w, r, refusal(http.StatusServiceUnavailable,
				"control, or the archive, has not confirmed the sign-out, so a copy of the sign-in may work until %s", grant.Expires.Format(time.RFC3339)))
			return
		}
		writeJSON(w, api.AdminReply{Message: "Signed out."})
	})
}
