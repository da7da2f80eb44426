#!/usr/bin/env bash
# Builds target/archive/freshdex-VERSION-TARGET.tar.gz and its checksum.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly target_directory=${CARGO_TARGET_DIR:-target}
cargo build --release --locked -p freshdex
name=$("$target_directory/release/freshdex" --version | tr ' ' -)-$(rustc -vV | sed -n 's/^host: //p')
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

mkdir -p "$staging_directory/$name" "$target_directory/archive"
strip --strip-debug -o "$staging_directory/$name/freshdex" "$target_directory/release/freshdex"
cp -r README.md ARCHITECTURE.md CHANGELOG.md CONTRIBUTING.md LICENSE deploy docs "$staging_directory/$name"
tar -czf "$target_directory/archive/$name.tar.gz" --owner 0 --group 0 -C "$staging_directory" "$name"
(cd "$target_directory/archive" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$target_directory/archive/$name.tar.gz"
