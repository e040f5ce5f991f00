# shellcheck shell=bash
# Installs the real log senders that internal/write/intake/senders runs against a
# cluster: rsyslog, Python, the OpenTelemetry Collector, clients for
# Elasticsearch and Loki, and nginx to stand in front. Each is built or installed outside the module, and only once.
senders=$PWD/internal/write/intake/senders/testdata

apt_install rsyslog rsyslog-relp rsyslog-elasticsearch rsyslog-gnutls nginx python3

if ! cmp -s "$senders/collector.yaml" "$CI_TOOLS/otelcol/manifest.yaml"; then
	mkdir -p "$CI_TOOLS/otelcol"
	(
		cd "$CI_TOOLS/otelcol" || exit
		sed "s|^dist:|dist:\n  output_path: $PWD/build|" "$senders/collector.yaml" >builder.yaml
		go run go.opentelemetry.io/collector/cmd/builder@v0.165.0 --config builder.yaml
		mv build/otelcol "$CI_TOOLS/bin/otelcol"
		cp "$senders/collector.yaml" manifest.yaml
	)
fi

if ! cmp -s "$senders/node/package.json" "$CI_TOOLS/senders/installed.json"; then
	mkdir -p "$CI_TOOLS/senders"
	cp "$senders/node/package.json" "$CI_TOOLS/senders/"
	(cd "$CI_TOOLS/senders" && npm install --no-audit --no-fund --no-package-lock && cp package.json installed.json)
fi
export NODE_PATH=$CI_TOOLS/senders/node_modules
