package main

import (
	"archive/tar"
	"crypto/x509"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/validate"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestImageHasEachProgramAndIsNotRoot(t *testing.T) {
	dir := t.TempDir()
	args := []string{filepath.Join(dir, "image.tar"), "1.2.3+4.gabc"}
	for _, arch := range []string{"amd64", "arm64"} {
		if err := os.WriteFile(filepath.Join(dir, arch), []byte("for "+arch), 0o600); err != nil {
			t.Fatal(err)
		}
		args = append(args, arch+"="+filepath.Join(dir, arch))
	}
	if err := run(args); err != nil {
		t.Fatal(err)
	}
	must(exec.Command("tar", "-xf", args[0], "-C", dir).Output())

	outer := must(layout.ImageIndexFromPath(dir))
	if err := validate.Index(outer); err != nil {
		t.Fatal(err)
	}
	named := must(outer.IndexManifest()).Manifests[0]
	if name := named.Annotations["io.containerd.image.name"]; name != "localhost/shardlight:1.2.3_4.gabc" {
		t.Errorf("the image's name is %q", name)
	}
	index := must(outer.ImageIndex(named.Digest))
	manifests := must(index.IndexManifest()).Manifests
	if len(manifests) != 2 {
		t.Fatalf("there are %d images, want one for each processor", len(manifests))
	}
	for _, manifest := range manifests {
		image := must(index.Image(manifest.Digest))
		config := must(image.ConfigFile()).Config
		if config.User != "65532:65532" {
			t.Errorf("it runs as %q", config.User)
		}
		files := map[string][]byte{}
		contents := mutate.Extract(image)
		archive := tar.NewReader(contents)
		for header, err := archive.Next(); err == nil; header, err = archive.Next() {
			files["/"+header.Name] = must(io.ReadAll(archive))
		}
		contents.Close()
		if program := string(files[config.Entrypoint[0]]); program != "for "+manifest.Platform.Architecture {
			t.Errorf("%s runs %q", manifest.Platform, program)
		}
		if !x509.NewCertPool().AppendCertsFromPEM(files["/etc/ssl/certs/ca-certificates.crt"]) {
			t.Error("it trusts no public authority")
		}
	}
}
