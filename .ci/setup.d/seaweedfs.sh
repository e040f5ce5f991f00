# shellcheck shell=bash
# SeaweedFS, a store with the S3 API, for the archive's tests. Debian has no package of it.
if ! command -v weed >/dev/null; then
	micromamba create -q -y -p "$CI_TOOLS/seaweedfs" -c conda-forge seaweedfs
	ln -sf "$CI_TOOLS/seaweedfs/bin/weed" "$CI_TOOLS/bin/weed"
fi
