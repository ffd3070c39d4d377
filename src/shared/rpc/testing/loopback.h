// What tests need to run real TLS servers on the loopback interface.
#pragma once

#include "shared/common/address.h"
#include "shared/common/asio_event_loop.h"
#include "shared/common/random.h"
#include "shared/crypto/testing/tls_authority.h"
#include "shared/rpc/tls_credentials.h"

namespace ipsecgw {

inline TlsCredentials issue_credentials(const TlsAuthority& authority, const std::string& role) {
  const IssuedCertificate issued = authority.issue_certificate(role, {role});
  return {authority.get_certificate(), issued.certificate, issued.private_key};
}

// Returns a random address in 127.128.0.0/10, so that concurrent tests can use the same ports.
inline IpAddress generate_loopback_address() {
  std::array<std::uint8_t, IpAddress::ipv4_size> bytes{};
  write_big_endian(bytes.data(),
                   0x7f80'0000U | SecureRandom().generate_integer<std::uint32_t>() >> 10U);
  return IpAddress::read_ipv4(bytes.data());
}

// Runs loop until predicate holds. Returns false if timeout passes first.
inline bool run_until(AsioEventLoop& loop, const std::function<bool()>& predicate,
                      Duration timeout = 60s) {
  const TimePoint deadline = loop.get_time() + timeout;
  bool is_satisfied = false;
  Timer timer(loop);
  timer.start_periodic(5ms, [&] {
    is_satisfied = predicate();
    if (is_satisfied || loop.get_time() > deadline) loop.stop();
  });
  loop.run();
  return is_satisfied;
}

}  // namespace ipsecgw
