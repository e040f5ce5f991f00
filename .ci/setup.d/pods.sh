# shellcheck shell=bash
# A Kubernetes cluster's programs, for packaging/pods. On a machine that cannot run pods, that test skips and says why.
export KUBE_TOOLS=$CI_TOOLS/kube

if [ ! -e "$KUBE_TOOLS/bin/kubelet" ] && packaging/pods/cluster --check-host; then
	apt_install openssl mount util-linux
	apt-get update -qq
	packaging/pods/install "$KUBE_TOOLS"
fi
