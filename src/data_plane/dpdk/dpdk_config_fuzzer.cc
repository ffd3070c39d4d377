// Any text: an accepted device is a PCI address or a known virtual device, and is in canonical
// form.
#include "data_plane/dpdk/dpdk_config.h"
#include "fuzz/fuzz_target.h"

namespace ipsecgw::fuzz {

std::vector<Bytes> make_seeds() {
  return make_text_seeds({"0000:3B:00.0", "3b:00.1,queue-num-per-vf=4", "net_memif0,role=client"});
}

void run_input(ByteSpan input) {
  const auto device = parse_device(std::string(input.begin(), input.end()));
  if (!device) return;
  const auto canonical = parse_device(device->name + device->arguments);
  IPSECGW_CHECK(canonical && canonical->name == device->name &&
                    device->is_pci != device->name.starts_with("net_"),
                "name={} is not canonical", device->name);
}

}  // namespace ipsecgw::fuzz
