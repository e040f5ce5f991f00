package local

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// ManifestFile appears in the cluster's directory once the cluster is ready.
const ManifestFile = "cluster.json"

// Manifest is the content of ManifestFile.
type Manifest struct {
	Gateways []*Member `json:"gateways"`
	Nodes    []*Member `json:"nodes"`
	Controls []*Member `json:"controls"`
}

// Member is one process of a local cluster.
type Member struct {
	Name string `json:"name"`
	URL  string `json:"url,omitempty"`
	PID  int    `json:"pid"`
	Dir  string `json:"dir"`
	// Argv starts the member again. Env sizes it for sharing the machine.
	Argv []string `json:"argv"`
	Env  []string `json:"env,omitempty"`
	Log  string   `json:"log"`

	timerSlack time.Duration // or 0 for the system's own

	// The first gateway's other ports.
	OTLPGRPC string `json:"otlp_grpc,omitempty"`
	Syslog   string `json:"syslog,omitempty"`
	RELP     string `json:"relp,omitempty"`
}

// Members lists every member, in the order in which they start.
func (m *Manifest) Members() []*Member { return slices.Concat(m.Controls, m.Nodes, m.Gateways) }

// ReadManifest reads the manifest of the cluster that runs in dir.
func ReadManifest(dir string) (*Manifest, error) {
	m := new(Manifest)
	return m, readJSON(filepath.Join(dir, ManifestFile), m)
}

func readJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, v)
}
