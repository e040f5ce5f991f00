package chart

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/base/kube"
)

// The Secret NAME-authority has the whole credentials directory, as a tar file. It is written first, in one step,
// and the other Secrets are copied from it. Helm owns none of them, so they outlast the release as the disks do.
const (
	archiveKey = "credentials.tar"
	// hostsFile, in that directory, lists the hosts that the gateways' certificate was last made for.
	hostsFile = "hosts.txt"
	// renewWithin is half of a certificate's life.
	renewWithin = 365 * 24 * time.Hour
)

// clients each get a Secret with a token of that scope.
var clients = map[string]creds.Scope{"admin": creds.Admin, "ship": creds.Ingest, "search": creds.Search, "metrics": creds.Metrics}

type secret struct {
	kube.Meta `json:"metadata"`
	Data      map[string][]byte `json:"data"`
}

func (r *Release) keepCredentials(ctx context.Context, hasDisks bool) error {
	authority, err := r.fetchCredentials(ctx)
	if errors.Is(err, kube.ErrNotFound) {
		if hasDisks {
			return fmt.Errorf("the nodes have volumes, but the Secret %s is gone; restore it, or delete the volume claims to start an empty cluster", authority.Name)
		}
		r.Say("creating the credentials")
		err = r.createCredentials()
	}
	if err != nil {
		return err
	}
	if err := r.refreshCredentials(); err != nil {
		return err
	}
	var packed bytes.Buffer
	archive := tar.NewWriter(&packed)
	if err := errors.Join(archive.AddFS(os.DirFS(r.Dir)), archive.Close()); err != nil {
		return err
	}
	authority.Data = map[string][]byte{archiveKey: packed.Bytes()}
	if err := r.putSecret(ctx, authority); err != nil {
		return err
	}
	return r.handOut(ctx)
}

// hosts include the one at which `kubectl port-forward` serves.
func (r *Release) hosts() []string {
	return slices.Concat(r.Hosts, []string{"localhost", "127.0.0.1", "::1"})
}

func (r *Release) createCredentials() error {
	if _, err := creds.Create(r.Dir, r.hosts()); err != nil {
		return err
	}
	return r.noteHosts()
}

func (r *Release) noteHosts() error {
	return os.WriteFile(filepath.Join(r.Dir, hostsFile), []byte(strings.Join(r.Hosts, "\n")), 0o600)
}

// refreshCredentials makes the tokens that are missing, and renews the certificates if they are ageing or the hosts have changed.
func (r *Release) refreshCredentials() error {
	authority, err := creds.OpenAuthority(r.Dir)
	if err != nil {
		return fmt.Errorf("the Secret %s-authority: %w", r.Name, err)
	}
	for name, scope := range clients {
		path := filepath.Join(r.Dir, name+".token")
		if _, err := os.Stat(path); err == nil {
			continue
		}
		token, _, err := authority.NewToken(name, scope)
		if err != nil {
			return err
		}
		if err := os.WriteFile(path, []byte(token+"\n"), 0o600); err != nil {
			return err
		}
	}
	member, err := creds.LoadMember(filepath.Join(r.Dir, creds.MemberDir))
	if err != nil {
		return err
	}
	noted, _ := os.ReadFile(filepath.Join(r.Dir, hostsFile)) // An operator's own credentials have none.
	if string(noted) == strings.Join(r.Hosts, "\n") && time.Until(member.Expiry()) > renewWithin {
		return nil
	}
	hosts := r.hosts()
	if authority.HasOwnGatewayCertificate() {
		hosts = nil
	}
	r.Say("renewing the certificates")
	return errors.Join(authority.Renew(hosts), r.noteHosts())
}

// handOut writes the Secrets that pods and people use.
func (r *Release) handOut(ctx context.Context) error {
	entries, err := os.ReadDir(filepath.Join(r.Dir, creds.MemberDir))
	if err != nil {
		return err
	}
	paths := map[string]map[string]string{"member": {}} // by Secret and key
	for _, entry := range entries {
		paths["member"][entry.Name()] = filepath.Join(creds.MemberDir, entry.Name())
	}
	for name := range clients {
		paths[name] = map[string]string{"token": name + ".token", creds.PublicCAFile: creds.PublicCAFile}
	}
	for name, files := range paths {
		s, err := r.getSecret(ctx, name)
		if err != nil && !errors.Is(err, kube.ErrNotFound) {
			return err
		}
		s.Data = map[string][]byte{}
		for key, path := range files {
			s.Data[key], err = os.ReadFile(filepath.Join(r.Dir, path))
			if err != nil {
				return err
			}
		}
		if err := r.putSecret(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// fetchCredentials fills r.Dir, and returns the Secret that held them.
func (r *Release) fetchCredentials(ctx context.Context) (secret, error) {
	s, err := r.getSecret(ctx, "authority")
	if err != nil {
		return s, err
	}
	if err := unpack(s.Data[archiveKey], r.Dir); err != nil {
		return s, fmt.Errorf("%s in the Secret %s: %w", archiveKey, s.Name, err)
	}
	return s, nil
}

func unpack(packed []byte, dir string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	archive := tar.NewReader(bytes.NewReader(packed))
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if header.FileInfo().Mode().Type() == fs.ModeDir {
			continue
		}
		data, err := io.ReadAll(archive)
		if err := errors.Join(err, root.MkdirAll(filepath.Dir(header.Name), 0o700), root.WriteFile(header.Name, data, 0o600)); err != nil {
			return err
		}
	}
}

// getSecret returns one that can be put, even if there is none yet.
func (r *Release) getSecret(ctx context.Context, suffix string) (secret, error) {
	s := secret{Meta: kube.Meta{Name: r.Name + "-" + suffix}}
	err := r.API.Call(ctx, http.MethodGet, r.path("secrets/"+s.Name), nil, &s)
	return s, err
}

// putSecret fails if the Secret has been made or changed since it was read.
func (r *Release) putSecret(ctx context.Context, s secret) error {
	if s.ResourceVersion != "" {
		return r.API.Call(ctx, http.MethodPut, r.path("secrets/"+s.Name), s, nil)
	}
	s.Labels = map[string]string{"app.kubernetes.io/name": "shardlight", "app.kubernetes.io/instance": r.Name}
	return r.API.Call(ctx, http.MethodPost, r.path("secrets"), s, nil)
}
