// Package identity records whose directory this is, so that a member never
// joins another cluster, or takes another member's place, with it. It does the
// same for each replica's folder: see Replica and Folders.
//
// The file is one line, with a CRC-32 of what precedes it at the end:
//
//	shardlight 2 node 5f0c2b7e9a41d3c8 n7 8 1d5d91b0
//
// The fields are the format's version, role, cluster, name and node ID.
package identity

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// File is the name of the record in a member's directory.
const File = "identity"

// formatVersion 2 differs from 1 only in that programs from before the cluster version refuse the directory.
const formatVersion = 2

// Identity is a member's place in a cluster.
type Identity struct {
	Role    string
	Cluster string
	Name    string
	Node    shardmap.NodeID // 0 unless the member is a node
}

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:-]{0,252}$`)

// CheckName refuses a name that could not be pasted into a command as it is.
func CheckName(flag, name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("%s %q: use up to 253 letters, digits, dots, colons, hyphens and underscores, starting with a letter or digit", flag, name)
	}
	return nil
}

// Load returns the directory's identity, or an error if it has another role.
// A missing or damaged record gives the zero value: neither may stop a member
// from repairing itself.
func Load(dir, role string) (Identity, error) {
	id, _, err := load(dir, role)
	return id, err
}

// ShutOutEarlierPrograms makes programs from before the cluster version refuse the directory.
func ShutOutEarlierPrograms(dir, role string) error {
	id, version, err := load(dir, role)
	if err != nil || version == 0 || version == formatVersion {
		return err
	}
	if err := id.Save(dir); err != nil {
		return fmt.Errorf("upgrading %s: %w", dir, err)
	}
	return nil
}

func load(dir, role string) (id Identity, version int, err error) {
	data, err := os.ReadFile(filepath.Join(dir, File))
	if errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) {
		return Identity{}, 0, nil
	} else if err != nil {
		return Identity{}, 0, err
	}
	body, intact := unseal(data)
	if !intact {
		return Identity{}, 0, nil
	}
	_, err = fmt.Sscanf(body, "shardlight %d %s %s %s %d", &version, &id.Role, &id.Cluster, &id.Name, &id.Node)
	if err != nil || version < 1 || version > formatVersion {
		return Identity{}, 0, fmt.Errorf("%s was written by a later release", dir)
	}
	if id.Role != role {
		return Identity{}, 0, fmt.Errorf("%s belongs to the %s member %s; give each member its own --dir", dir, id.Role, id.Name)
	}
	return id, version, nil
}

// Save durably records the identity.
func (id Identity) Save(dir string) error {
	body := fmt.Sprintf("shardlight %d %s %s %s %d", formatVersion, id.Role, id.Cluster, id.Name, id.Node)
	return vfs.ReplaceFile(vfs.OS, filepath.Join(dir, File), []byte(seal(body)))
}

func seal(body string) string {
	return fmt.Sprintf("%s %08x\n", body, crc32.ChecksumIEEE([]byte(body)))
}

func unseal(data []byte) (body string, intact bool) {
	text := string(data)
	body = text[:max(0, strings.LastIndexByte(text, ' '))]
	return body, text == seal(body)
}

// OtherCluster words the refusal of a directory that belongs elsewhere.
func OtherCluster(own, found string) string {
	return fmt.Sprintf("this directory belongs to cluster %s, and control runs cluster %s; check --control and --dir", own, found)
}
