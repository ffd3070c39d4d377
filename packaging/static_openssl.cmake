# Names the OpenSSL that provides ML-KEM in the package's control file. CPack has no variable for
# that field, so it follows the section.
file(STRINGS ${CPACK_OPENSSL_VERSION_FILE} openssl_version)
string(APPEND CPACK_DEBIAN_PACKAGE_SECTION "\nStatic-Built-Using: ${openssl_version}")
