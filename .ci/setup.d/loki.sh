# shellcheck shell=bash
# Installs Grafana's grammar of LogQL and a client of Loki, for the tests in internal/read/loki.
export LOKI_CLIENTS=$CI_TOOLS/loki

if ! cmp -s internal/read/loki/testdata/package.json "$LOKI_CLIENTS/installed.json"; then
	mkdir -p "$LOKI_CLIENTS"
	cp internal/read/loki/testdata/package.json "$LOKI_CLIENTS/"
	(cd "$LOKI_CLIENTS" && npm install --no-audit --no-fund --no-package-lock && cp package.json installed.json)
fi
