# shellcheck shell=bash
# A Kubernetes cluster's programs, for packaging/pods. That test needs root, and says so when it skips.
export KUBE_TOOLS=$CI_TOOLS/kube

if [ "$(id -u)" = 0 ] && [ ! -e "$KUBE_TOOLS/bin/kubelet" ]; then
	apt-get update -qq
	packaging/pods/install "$KUBE_TOOLS"
fi
