# shellcheck shell=bash
# Installs the real Prometheus and Alertmanager that internal/testing/alerts runs against a cluster.
apt_install prometheus prometheus-alertmanager
