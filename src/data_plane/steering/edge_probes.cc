#include "data_plane/steering/edge_probes.h"

#include "shared/common/proto_conversion.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {
namespace {

constexpr std::size_t token_size = sizeof(std::uint64_t);
// Bounds the memory that a host on the link can take with a token that it has read.
constexpr std::size_t max_prober_count = 256;

}  // namespace

std::uint64_t make_probe_token(const IncarnationId& frontend) {
  return hash_id(frontend, edge_probe_marker);
}

EdgeProbe make_edge_probe(std::uint64_t local_token, const proto::EdgeProbeTarget& target) {
  Bytes payload;
  const auto append_word = [&](std::uint64_t word) {
    payload.resize(payload.size() + token_size);
    write_big_endian(&payload[payload.size() - token_size], word);
  };
  append_word(edge_probe_marker);
  append_word(local_token);
  for (const std::uint64_t token : target.tokens()) append_word(token);
  return {target.side_index(), to_endpoint(target.endpoint()), std::move(payload)};
}

bool EdgeInputLog::record_probe(std::size_t side_index, ByteSpan tokens) {
  std::set<std::uint64_t>& prober_tokens = inputs_[side_index].prober_tokens;
  if (prober_tokens.size() == max_prober_count) return false;
  for (std::size_t offset = token_size; offset + token_size <= tokens.size();
       offset += token_size) {
    if (read_big_endian<std::uint64_t>(&tokens[offset]) != local_token_) continue;
    prober_tokens.insert(read_big_endian<std::uint64_t>(tokens.data()));
    return true;
  }
  return false;
}

}  // namespace ipsecgw
