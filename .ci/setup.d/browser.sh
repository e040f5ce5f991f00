# shellcheck shell=bash
# Chromium, for the web page's tests.
if ! command -v "${SHARDLIGHT_TEST_CHROMIUM:-chromium}" >/dev/null; then
	as_root=$([ "$(id -u)" = 0 ] || echo sudo)
	$as_root apt-get update -q
	$as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -q --no-install-recommends chromium fonts-dejavu-core
fi
