# shellcheck shell=bash
# A C compiler, which the race detector needs.
apt_install gcc libc6-dev
