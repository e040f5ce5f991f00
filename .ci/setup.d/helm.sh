# shellcheck shell=bash
# Helm, for the tests of the chart's templates. Debian has no package of it.
if ! command -v helm >/dev/null; then
	micromamba create -q -y -p "$CI_TOOLS/helm" -c conda-forge kubernetes-helm
	ln -sf "$CI_TOOLS/helm/bin/helm" "$CI_TOOLS/bin/helm"
fi
