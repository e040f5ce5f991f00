package clustertest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
)

// StartPair returns two clusters, named eu and us, once every gateway of each can search the other.
func StartPair(t testing.TB, euOptions, usOptions Options) (eu, us *Cluster) {
	t.Helper()
	eu, us = Start(t, euOptions), Start(t, usOptions)
	eu.SetRemote("eu", "us", us)
	us.SetRemote("us", "eu", eu)
	return eu, us
}

// SetRemote names the cluster, and makes another its only remote.
func (c *Cluster) SetRemote(self, name string, other *Cluster) {
	c.t.Helper()
	var urls []string
	for _, g := range other.Gateways {
		urls = append(urls, g.URL)
	}
	c.Apply(fmt.Sprintf("clusters: {self: %s, remotes: {%s: {urls: ['%s']}}}", self, name, strings.Join(urls, "', '")))
	for _, g := range c.Gateways {
		gateway := g.Client()
		Eventually(c.t, "a remote to be reached", func() error {
			status, err := gateway.Cluster(c.t.Context())
			if err == nil && (len(status.Remotes) != 1 || status.Remotes[0].Name != name || !status.Remotes[0].Reachable) {
				return fmt.Errorf("the remotes are %+v", status.Remotes)
			}
			return err
		})
	}
}

// Apply puts a settings file in force.
func (c *Cluster) Apply(settings string) {
	c.t.Helper()
	Eventually(c.t, "the settings to be applied", func() error {
		return c.Client().Call(c.t.Context(), http.MethodPost, "/api/v1/admin/apply", api.AdminRequest{Settings: settings, Confirm: true}, nil)
	})
}
