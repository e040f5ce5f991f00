package mcp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/client"
)

// Remote reads through a client. Unless datasets is empty, reads cover those, and may name no other.
func Remote(gateways *client.Client, datasets string) Reader {
	allowed := splitNames(datasets)
	return func(ctx context.Context, name string, form url.Values) (io.ReadCloser, error) {
		if len(allowed) > 0 {
			named := splitNames(strings.Join(form["dataset"], ","))
			if slices.ContainsFunc(named, func(name string) bool { return !slices.Contains(allowed, name) }) {
				return nil, fmt.Errorf("this server reads only the datasets %s: name some of those, or leave dataset out", strings.Join(allowed, ", "))
			}
			if len(named) == 0 {
				form = maps.Clone(form)
				form["dataset"] = allowed
			}
		}
		body, err := gateways.Read(ctx, name, form)
		if _, refused := errors.AsType[*client.Error](err); err != nil && !refused {
			message := fmt.Sprintf(`no gateway answered: %v. If that lasts, your user should check the --url and --ca of "shardlight mcp"`, err)
			return nil, &client.Error{StatusCode: http.StatusBadGateway, Message: message, Position: -1}
		}
		return body, err
	}
}

func splitNames(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' || r == ' ' })
}
