package member

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/auth/creds/credstest"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/model/settings"
)

func TestAnyChangeOfTheKeyEndsSignInsAndTheirRequests(t *testing.T) {
	f := func(name string, change func(path string, old []byte) error, ends, usable bool) {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var log bytes.Buffer
				_, member := credstest.New(t)
				e := &Env{Credentials: member, Guard: guard.New(member), Log: slog.New(slog.NewTextHandler(&log, nil))}
				e.Guard.SetSettings(settings.Set{})
				header := "Bearer " + member.SignInToken(creds.NewSignIn("ana", nil))
				who, err := e.Guard.Authorize(header, guard.Known)
				if err != nil {
					t.Fatal(err)
				}
				tail, endTail := e.Guard.Watch(t.Context(), who)
				defer endTail()

				path := filepath.Join(member.Dir, creds.SignInKeyFile)
				old, _ := os.ReadFile(path)
				if err := change(path, old); err != nil {
					t.Fatal(err)
				}
				stop := e.followCredentials()
				time.Sleep(5 * time.Second)
				stop()
				_, err = e.Guard.Authorize(header, guard.Known)
				if (err != nil) != ends || (tail.Err() != nil) != ends {
					t.Errorf("a new request gets %v, and the tail %v", err, tail.Err())
				}
				if (member.CheckSignInKey() == nil) != usable || strings.Contains(log.String(), creds.SignInKeyFile) == usable {
					t.Errorf("the key gives %v, and the log has %q", member.CheckSignInKey(), log.String())
				}
			})
		})
	}
	write := func(text string) func(string, []byte) error {
		return func(path string, _ []byte) error { return os.WriteFile(path, []byte(text), 0o600) }
	}
	f("copied again", func(path string, old []byte) error { return os.WriteFile(path, append(old, '\n'), 0o600) }, false, true)
	f("new", write(strings.Repeat("a", 64)), true, true)
	f("with the old date", func(path string, old []byte) error {
		info, _ := os.Stat(path)
		for changed := info; changed.Sys().(*syscall.Stat_t).Ctim == info.Sys().(*syscall.Stat_t).Ctim; changed, _ = os.Stat(path) { // The kernel's clock is coarse.
			if err := errors.Join(write(strings.Repeat("a", 64)+"\n")(path, old), os.Chtimes(path, info.ModTime(), info.ModTime())); err != nil {
				return err
			}
		}
		return nil
	}, true, true)
	f("wrapped", write(strings.Repeat("a", 60)+"\r\naaaa\r\n"), true, true)
	f("too short", write("aaaa"), true, false)
	f("removed", func(path string, _ []byte) error { return os.Remove(path) }, true, false)
}
