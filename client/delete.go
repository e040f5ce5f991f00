package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/shardlight/shardlight/api"
)

// Delete counts the lines that a request matches, or with Confirm deletes them for good. It needs an administrator's token.
// A large delete goes in parts, and progress, which may be nil, hears of each but the last. After an error, the same request
// goes on with the lines that are left.
func (c *Client) Delete(ctx context.Context, request api.DeleteRequest, progress func(deleted, left int64)) (*api.DeleteReply, error) {
	for deleted := int64(0); ; {
		reply, err := c.deletePart(ctx, request)
		if err != nil && deleted > 0 {
			return nil, fmt.Errorf("%d lines are deleted, and the same delete goes on from there. Of the rest, %w", deleted, err)
		} else if err != nil {
			return nil, err
		}
		deleted += reply.Lines
		if !reply.More {
			reply.Lines = deleted
			return reply, nil
		}
		if progress != nil {
			progress(deleted, reply.Left)
		}
		request = request.Rest(reply)
	}
}

func (c *Client) deletePart(ctx context.Context, request api.DeleteRequest) (*api.DeleteReply, error) {
	// commitTime is what a part may take beyond its passes over the shards.
	const passes, commitTime = 16, 10 * time.Minute
	timeout, _ := time.ParseDuration(request.Timeout) // The gateway refuses a bad one.
	ctx, cancel := context.WithTimeout(ctx, passes*max(timeout, 0)+commitTime)
	defer cancel()
	var reply api.DeleteReply
	err := c.callWith(ctx, http.Header{api.PartsHeader: {"1"}}, http.MethodPost, "/api/v1/admin/delete", request, &reply)
	return &reply, err
}

// Deletes lists the cluster's deletes, the oldest first. It needs an administrator's token.
func (c *Client) Deletes(ctx context.Context) ([]api.PastDelete, error) {
	var reply api.PastDeletes
	err := c.Call(ctx, http.MethodGet, "/api/v1/admin/deletes", nil, &reply)
	return reply.Deletes, err
}

// ReadValues returns the different values of a file that has one on each line, for a DeleteRequest. The file is UTF-8,
// or UTF-16 with a byte order mark. Blank lines are skipped, and so are the spaces around a value. An error names its line.
func ReadValues(file []byte) (values []string, err error) {
	text, err := asUTF8(file)
	if err != nil {
		return nil, err
	}
	seen, bytes := map[string]bool{}, 0
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n") {
		value := strings.TrimFunc(line, func(r rune) bool { return unicode.IsSpace(r) || r == '\ufeff' }) // Joined files have several marks.
		if value == "" || seen[value] {
			continue
		}
		seen[value], values, bytes = true, append(values, value), bytes+len(value)
		if err := checkValue(value, len(values), bytes); err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err) // The value may be a secret.
		}
	}
	if len(values) == 0 {
		return nil, errors.New("it has no values")
	}
	return values, nil
}

func checkValue(value string, number, bytesSoFar int) error {
	switch {
	case strings.ContainsRune(value, '\t'):
		return errors.New("this has a tab, as a table does; give one value on each line")
	case strings.ContainsFunc(value, func(r rune) bool { return unicode.IsControl(r) || r == utf8.RuneError }):
		return errors.New("this is not text; save the file as UTF-8")
	case len(value) > api.MaxDeleteValueBytes:
		return fmt.Errorf("a value may have %d bytes", api.MaxDeleteValueBytes)
	case number > api.MaxDeleteValues:
		return fmt.Errorf("one delete takes %d values; split the file", api.MaxDeleteValues)
	case bytesSoFar > api.MaxDeleteBytes/2: // JSON adds quotes and escapes.
		return fmt.Errorf("one delete takes %d MiB of values; split the file", api.MaxDeleteBytes/2>>20)
	}
	return nil
}
