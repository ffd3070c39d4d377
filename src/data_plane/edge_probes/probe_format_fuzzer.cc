// Replies to probes, which any outside host can forge.
#include "data_plane/edge_probes/probe_format.h"
#include "fuzz/fuzz_target.h"

namespace ipsecgw::fuzz {

std::vector<Bytes> make_seeds() { return {make_probe_payload({7, 9})}; }

void run_input(ByteSpan input) {
  const std::optional<ProbeId> id = parse_probe_payload(input);
  if (!id) return;
  IPSECGW_CHECK(std::ranges::equal(make_probe_payload(*id), input),
                "the payload with path_id={} changed", id->path_id);
}

}  // namespace ipsecgw::fuzz
