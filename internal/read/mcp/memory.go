package mcp

import (
	"net/http"
	"strings"
	"sync"

	"github.com/shardlight/shardlight/client"
)

// Memory is one request's part of a gateway's search memory. It need not be safe for concurrent use.
type Memory interface {
	// Take reports false if there is no room.
	Take(bytes int) bool
	Give(bytes int)
	Release()
}

const (
	// readCopies is how many times a record's size it takes to read and decode it.
	readCopies = 5
	// sentCopies is how many times a result's size it takes to encode and send it.
	sentCopies = 3
	// mostHeldBytes is where an answer stops keeping items, so that a call is not busy by itself.
	mostHeldBytes = 16 << 20
)

var errNoMemory = &client.Error{StatusCode: http.StatusTooManyRequests, Message: "there is no memory for the result", Position: -1}

// account counts what a call holds outside its reads: first its items, and then its result, until that has been sent.
// A call can outlive its request, which closes the account. A nil account has no limit.
type account struct {
	mu     sync.Mutex
	memory Memory
	bytes  int
}

// hold makes the count bytes.
func (a *account) hold(bytes int) error {
	if a == nil {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.memory == nil:
		return errNoMemory
	case bytes <= a.bytes:
		a.memory.Give(a.bytes - bytes)
	case !a.memory.Take(bytes - a.bytes):
		return errNoMemory
	}
	a.bytes = bytes
	return nil
}

func (a *account) close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.memory.Release()
	a.memory = nil
}

// clip drops all past the first most bytes of each string in decoded JSON, and returns about the memory of what is left.
func clip(value any, most int) (_ any, bytes int) {
	const valueBytes, memberBytes = 48, 64
	switch value := value.(type) {
	case string:
		if len(value) > most {
			return excerpt{text: strings.Clone(value[:runeStart(value, most)]), whole: len(value)}, valueBytes + most
		}
		bytes = len(value)
	case excerpt:
		bytes = len(value.text)
	case []any:
		for i, element := range value {
			clipped, n := clip(element, most)
			value[i], bytes = clipped, bytes+n
		}
	case map[string]any:
		for name, member := range value {
			clipped, n := clip(member, most)
			value[name], bytes = clipped, bytes+memberBytes+len(name)+n
		}
	}
	return value, valueBytes + bytes
}
