package guard

import "slices"

// maxSenders keeps a heartbeat small.
const maxSenders = 500

func (g *Guard) noteSender(name string) {
	if _, known := g.senders.Load(name); !known && name != "" {
		g.senders.Store(name, nil) // Only the cluster's own keys can make more names.
	}
}

// Senders returns the names of up to maxSenders of the tokens and certificates that have been let in to send lines.
func (g *Guard) Senders() (names []string) {
	for name := range g.senders.Range {
		names = append(names, name.(string))
	}
	slices.Sort(names)
	return names[:min(len(names), maxSenders)]
}
