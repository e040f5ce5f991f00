package client

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/shardlight/shardlight/api"
)

// Settings returns the cluster's settings, as a file that Apply takes. It needs an administrator's token.
func (c *Client) Settings(ctx context.Context) (*api.Settings, error) {
	var settings api.Settings
	if err := c.Call(ctx, http.MethodGet, "/api/v1/admin/settings", nil, &settings); err != nil {
		return nil, err
	}
	return &settings, nil
}

// Apply says what a settings file would change, and which lines it would delete. With confirm it
// makes all of those changes, or none. The file is UTF-8, or UTF-16 with a byte order mark.
// The reply names those of tokens that would stop seeing lines, and those that the gateway has been shown.
func (c *Client) Apply(ctx context.Context, file []byte, confirm bool, tokens ...api.Token) (*api.ApplyReply, error) {
	text, err := asUTF8(file)
	if err != nil {
		return nil, err
	}
	var reply api.ApplyReply
	if err := c.Call(ctx, http.MethodPost, "/api/v1/admin/apply", api.AdminRequest{Settings: string(text), Tokens: tokens, Confirm: confirm}, &reply); err != nil {
		return nil, err
	}
	return &reply, nil
}

// asUTF8 refuses the bytes that JSON would replace in silence.
func asUTF8(file []byte) (text []byte, err error) {
	text, isMarked := bytes.CutPrefix(file, []byte("\ufeff"))
	if !isMarked {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), file)
	}
	for i, line := range bytes.Split(text, []byte("\n")) {
		if !utf8.Valid(line) {
			return nil, fmt.Errorf("line %d: this is not UTF-8", i+1)
		}
	}
	return text, err
}
