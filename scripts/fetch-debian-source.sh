#!/usr/bin/env bash
# Usage: fetch-debian-source.sh PACKAGE OUTPUT_DIRECTORY
# Unpacks Debian 13's source package into OUTPUT_DIRECTORY, and prints its version. Debian's archive
# keyring verifies it. apt runs with a state of its own, so the machine's package lists stay as they
# are and root is not needed.
set -euo pipefail
package=$1
output_directory=$(realpath --canonicalize-missing "$2")
state_directory=$(mktemp --directory)
trap 'rm -rf "$state_directory"' EXIT
cd "$state_directory"

# Prints the address from which this machine gets the packages of the archive with label $1.
find_mirror() {
  # shellcheck disable=SC2016 # apt expands the field.
  apt-get indextargets --format '$(REPO_URI)' "Label: $1" | sort | head --lines=1 | grep . ||
    echo "http://deb.debian.org/${1,,}"
}

source_type='deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg]'
cat > sources.list <<END
$source_type $(find_mirror Debian) trixie main
$source_type $(find_mirror Debian-Security) trixie-security main
END
mkdir -p lists/partial cache
apt_get=(apt-get --quiet --option "Dir::Etc::SourceList=$PWD/sources.list"
  --option Dir::Etc::SourceParts=/dev/null --option "Dir::State::Lists=$PWD/lists"
  --option "Dir::Cache=$PWD/cache")
{
  "${apt_get[@]}" update --error-on=any
  "${apt_get[@]}" source --download-only --only-source "$package"
  rm -rf "$output_directory"
  dpkg-source --no-copy --extract "$package"_*.dsc "$output_directory"
} >&2
dpkg-parsechangelog --file "$output_directory/debian/changelog" --show-field Version
