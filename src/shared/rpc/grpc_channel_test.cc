#include "shared/rpc/grpc_channel.h"

#include <gtest/gtest.h>
#include <openssl/rand.h>

#include <cstdlib>

#include "shared/rpc/testing/loopback.h"

namespace ipsecgw {
namespace {

// Takes the first step of a TLS handshake, as a thread of gRPC can at any time.
void exit_after_client_random() {
  std::array<unsigned char, 32> bytes{};
  std::_Exit(RAND_bytes(bytes.data(), bytes.size()) == 1 ? EXIT_SUCCESS : EXIT_FAILURE);
}

void exit_during_handshake() {
  // Exit handlers run in reverse order, so this one follows any that OpenSSL registers below.
  if (std::atexit(exit_after_client_random) != 0) std::abort();
  std::ignore = create_server_credentials(issue_credentials(TlsAuthority("test"), "controller"));
  std::exit(EXIT_FAILURE);
}

TEST(GrpcChannelDeathTest, OpenSslStaysUsableWhileTheProcessExits) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A new process, which has not used OpenSSL.
  EXPECT_EXIT(exit_during_handshake(), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

}  // namespace
}  // namespace ipsecgw
