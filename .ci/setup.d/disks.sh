# shellcheck shell=bash
# ext4 on loop devices, for the fault tests' losses of power.
apt_install e2fsprogs mount
