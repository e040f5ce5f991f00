package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

func ofCluster(id string) script {
	return func(w io.Writer, r *http.Request) {
		fmt.Fprintf(w, "HTTP/1.1 200 OK\r\nConnection: close\r\n%s: %s\r\n\r\n", api.ClusterHeader, id)
		if r.Method != http.MethodHead {
			fmt.Fprint(w, lineJSON("a")+completeSummary)
			w.(io.Closer).Close()
		}
	}
}

func TestADistantGatewayOfAnotherClusterIsRefused(t *testing.T) {
	distant := delayed(400*time.Millisecond, ofCluster("us"))
	for _, gateways := range [][]script{{ofCluster("eu"), distant}, {distant, ofCluster("eu")}} {
		synctest.Test(t, func(t *testing.T) {
			if _, _, err := scripted(t, gateways...).SearchAll(t.Context(), client.SearchRequest{}); !errors.Is(err, client.ErrSeveralClusters) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestOnlyTheFirstReadWaitsToHearAFrozenGatewaysCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := scripted(t, ofCluster("eu"), frozen)
		for _, want := range []time.Duration{500 * time.Millisecond, 0} {
			start := time.Now()
			if lines, _, err := c.SearchAll(t.Context(), client.SearchRequest{}); err != nil || len(lines) != 1 || time.Since(start) != want {
				t.Errorf("after %v, got %v, %v", time.Since(start), lines, err)
			}
		}
	})
}

func TestNoRequestWaitsForAFrozenGatewayThatTheClusterLists(t *testing.T) {
	listing := func(w io.Writer, r *http.Request) {
		if slices.Contains(api.GatewayAddresses(r.Header), "g1") {
			fmt.Fprintf(w, "HTTP/1.1 200 OK\r\nConnection: close\r\n%s: g1\r\n\r\n", api.GatewaysHeader)
			return
		}
		if r.URL.Path == "/api/v1/searches" {
			fmt.Fprint(w, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
			return
		}
		ofCluster("eu")(w, r)
	}
	for name, request := range map[string]func(*testing.T, *client.Client) error{
		"read": func(t *testing.T, c *client.Client) error {
			_, _, err := c.SearchAll(t.Context(), client.SearchRequest{})
			return err
		},
		"write": func(t *testing.T, c *client.Client) error {
			return c.Call(t.Context(), http.MethodPost, "/api/v1/searches", nil, new(any))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			if err := request(t, scripted(t, listing, frozen)); err != nil || time.Since(start) > 50*time.Millisecond {
				t.Errorf("after %v, a %s got %v", time.Since(start), name, err)
			}
			if err := request(t, scripted(t, listing, frozen, delayed(400*time.Millisecond, ofCluster("us")))); !errors.Is(err, client.ErrSeveralClusters) {
				t.Errorf("beside another cluster, a %s got %v", name, err)
			}
		})
	}
}
