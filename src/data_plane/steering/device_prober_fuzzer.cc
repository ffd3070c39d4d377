// What devices and routers return for a padded probe.
#include "data_plane/edge_probes/mtu_probe_format.h"
#include "data_plane/steering/device_prober.h"
#include "fuzz/fuzz_target.h"
#include "shared/common/testing/hex.h"

namespace ipsecgw::fuzz {

std::vector<Bytes> make_seeds() {
  return {
      decode_hex("00000000000105dc 0000000000000000 29202520 00000000 00000024 00000008 00000005"),
      decode_hex("00000000 00000000000105dc 0000000000000000 2bf02208")};
}

void run_input(ByteSpan input) {
  std::optional<std::uint64_t> parsed_spi = parse_mtu_probe_reply(input);
  if (!parsed_spi) parsed_spi = parse_quoted_mtu_probe(input);
  if (!parsed_spi) return;
  const std::uint64_t spi = *parsed_spi;
  if (const auto id = WorkerProbeId::from_spi(spi)) {
    IPSECGW_CHECK(id->to_spi() == spi, "spi={} changes in a round trip", spi);
    return;
  }
  DeviceProber prober;
  prober.record_reply(spi, TimePoint());
  IPSECGW_CHECK(prober.get_largest_size(spi >> 16U) == (spi & UINT16_MAX),
                "the reply with spi={} has another size", spi);
}

}  // namespace ipsecgw::fuzz
