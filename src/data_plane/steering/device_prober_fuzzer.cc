// What devices and routers return for a padded probe.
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
  DeviceProber prober;
  if (!prober.record_reply(input, TimePoint())) return prober.record_quote(input, TimePoint());
  const auto spi = read_big_endian<std::uint64_t>(input.data());
  IPSECGW_CHECK(prober.get_largest_size(spi >> 16U) == (spi & UINT16_MAX),
                "the reply with spi={} has another size", spi);
}

}  // namespace ipsecgw::fuzz
