# shellcheck shell=bash
# Chromium, for the web page's tests.
command -v "${SHARDLIGHT_TEST_CHROMIUM:-chromium}" >/dev/null || apt_install chromium fonts-dejavu-core
