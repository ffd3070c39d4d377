#include "shared/crypto/pem.h"

#include <gmock/gmock.h>

namespace ipsecgw::crypto {
namespace {

const std::string valid_block = "-----BEGIN X509 CRL-----\nAAAA\n-----END X509 CRL-----\n";

TEST(PemTest, RefusesMalformedBlockBesideValidOne) {
  for (const char* block : {
           "----BEGIN X509 CRL-----\nAAAA\n-----END X509 CRL-----\n",
           "-----BEGIN X509 CRL----\nAAAA\n-----END X509 CRL-----\n",
           "----BEGIN X509 CRL----\nAAAA\n----END X509 CRL----\n",
           "\u2014\u2013BEGIN X509 CRL\u2014\u2013\nAAAA\n\u2014\u2013END X509 CRL\u2014\u2013\n",
           "-----begin x509 crl-----\nAAAA\n-----end x509 crl-----\n",
           "> -----BEGIN X509 CRL-----\n> AAAA\n> -----END X509 CRL-----\n",
           "-----BEGIN X509 CRL----- AAAA -----END X509 CRL-----\n",
           "crl=-----BEGIN X509 CRL-----\\nAAAA\\n-----END X509 CRL-----\n",
           "BEGIN X509 CRL\nAAAA\nEND X509 CRL\n",
           "AAAA\n-----END X509 CRL-----\n",
           "-----BEGIN X509 CRL-----\nAAAA\n",
           "-----BEGIN X509 CRL-----\nAAAA\n----END X509 CRL-----\n",
       }) {
    EXPECT_FALSE(decode_pem(valid_block + block, revocation_list_label)) << block;
    EXPECT_FALSE(decode_pem(block + valid_block, revocation_list_label)) << block;
  }
}

TEST(PemTest, IgnoresLayoutAndTextBetweenBlocks) {
  for (const std::string& block : std::vector<std::string>{
           "subject=CN = FRONT-END CA\nEnd of the first list\n--------\n" + valid_block,
           "\ufeff" + valid_block,
           "# -----BEGIN X509 CRL-----\n# AAAA\n# -----END X509 CRL-----\n" + valid_block,
           "  -----BEGIN X509 CRL----- \r\n\r\n  AAAA\r\n  -----END X509 CRL-----",
           "-----BEGIN X509 CRL-----\rAAAA\r-----END X509 CRL-----\r"}) {
    const auto contents = decode_pem(valid_block + block, revocation_list_label);
    ASSERT_TRUE(contents) << block;
    EXPECT_EQ(*contents, std::vector(2, SecretBytes(3))) << block;
  }
}

}  // namespace
}  // namespace ipsecgw::crypto
