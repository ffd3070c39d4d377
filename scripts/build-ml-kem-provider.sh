#!/usr/bin/env bash
# Usage: build-ml-kem-provider.sh ARCHIVE
# For a system whose OpenSSL lacks ML-KEM. Links ml_kem_provider.c with a private OpenSSL 3.5, whose
# symbols it hides, so that all other code still uses the system's. If that OpenSSL cannot be built,
# the archive reports that it has no ML-KEM. Otherwise a .version file beside it names that OpenSSL.
set -euo pipefail
archive=$(realpath "$1")
cd "$(dirname "$0")/.."
source_file=src/shared/crypto/ml_kem_provider.c
openssl_directory=${IPSECGW_THIRD_PARTY:-build/third_party}/openssl
object=${archive%.a}.o

scripts/build-third-party.sh openssl ||
  echo "Warning: building without ML-KEM. The next build tries again." >&2
newest_input=$(find "$archive" "$0" "${source_file%.c}".[ch] "$openssl_directory/version" \
  -printf '%T@ %p\n' 2> /dev/null | sort --numeric-sort | tail --lines=1 || true)
[[ ${newest_input#* } != "$archive" ]] || exit 0

cc -O2 -fPIC -Wall -Wextra -Werror -isystem "$openssl_directory/include" -c $source_file -o "$object"
if [[ -e $openssl_directory/version ]]; then
  ld --relocatable -d "$object" "$openssl_directory/libcrypto.a" -o "$object.linked"
  objcopy --wildcard --keep-global-symbol='ipsecgw_*' "$object.linked" "$object"
  rm "$object.linked"
  cp "$openssl_directory/version" "${archive%.a}.version"
fi
ar rcs "$archive" "$object"
