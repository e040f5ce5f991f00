// Package alerts tests alert rules, the probe and the dashboard with a real Prometheus and Alertmanager, on a cluster with TLS.
package alerts
