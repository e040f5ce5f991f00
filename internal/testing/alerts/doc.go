// Package alerts tests the scrape job and rules of docs/alerts.md with a real Prometheus and Alertmanager, on a cluster with TLS.
package alerts
