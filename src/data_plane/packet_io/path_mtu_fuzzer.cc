// ICMP from the Internet, and the path MTU reports of a link.
#include "fuzz/fuzz_target.h"
#include "shared/packet/path_mtu_report.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw::fuzz {

std::vector<Bytes> make_seeds() {
  Bytes message = decode_hex("0200 0000 00000578");
  const Bytes quote = make_udp_packet("[2001:db8::1]:4500", "[2001:db8::2]:4500");
  message.insert(message.end(), quote.begin(), quote.end());
  return {message, decode_hex("00000100 0578 04 c0000209")};
}

void run_input(ByteSpan input) {
  for (const AddressFamily family : {AddressFamily::ipv4, AddressFamily::ipv6}) {
    std::ignore = find_quoted_udp_payload(input, family);
    const std::optional<PathMtuReport> report = parse_too_big_message(input, family);
    if (!report) continue;
    Bytes encoding;
    append_path_mtu_report(*report, encoding);
    ByteSpan remaining = encoding;
    IPSECGW_CHECK(read_path_mtu_report(remaining) == report, "the report with mtu={} changed",
                  report->mtu);
  }
  while (read_path_mtu_report(input)) {
  }
}

}  // namespace ipsecgw::fuzz
