// Package pods tests the image and the Helm chart with real pods, on a throwaway Kubernetes cluster.
// The script "cluster" starts that cluster, and "install" fetches its programs. As root:
//
//	packaging/pods/install /tmp/kube
//	KUBE_TOOLS=/tmp/kube go test -tags pods -v ./packaging/pods
package pods
