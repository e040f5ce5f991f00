package mcp

import (
	"cmp"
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
	"github.com/shardlight/shardlight/internal/model/settings"
)

// Remote reads through a client. Unless datasets is empty, reads cover those, and may name no other. So it is with clusters.
func Remote(gateways *client.Client, datasets, clusters string) Reader {
	return func(ctx context.Context, name string, given url.Values) (io.ReadCloser, error) {
		form := url.Values{}
		maps.Copy(form, given)
		if err := cmp.Or(keepTo(form, "dataset", splitNames(datasets)), keepTo(form, "cluster", splitNames(clusters))); err != nil {
			return nil, err
		}
		body, err := gateways.Read(ctx, name, form)
		if _, refused := errors.AsType[*client.Error](err); err != nil && !refused {
			message := fmt.Sprintf(`no gateway answered: %v. If that lasts, your user should check the --url and --ca of "shardlight mcp"`, err)
			return nil, &client.Error{StatusCode: http.StatusBadGateway, Message: message, Position: -1}
		}
		return body, err
	}
}

// keepTo makes allowed the default of a parameter, and refuses any other name in it.
func keepTo(form url.Values, parameter string, allowed []string) error {
	named := splitNames(strings.Join(form[parameter], ","))
	isEvery := func(names []string) bool {
		return parameter == "cluster" && slices.Contains(names, settings.EveryCluster)
	}
	switch {
	case len(allowed) == 0:
	case len(named) == 0 || isEvery(named):
		form[parameter] = allowed
	case !isEvery(allowed) && slices.ContainsFunc(named, func(name string) bool { return !slices.Contains(allowed, name) }):
		return fmt.Errorf("this server reads only the %ss %s: name some of those, or leave %[1]s out", parameter, strings.Join(allowed, ", "))
	}
	return nil
}

func splitNames(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' || r == ' ' })
}
