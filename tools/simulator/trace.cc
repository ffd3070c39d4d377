#include "simulator/trace.h"

#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw::simulator {

void RunResult::merge(const RunResult& other) {
  if (violation.empty()) violation = other.violation;
  trace_hash += other.trace_hash;
  for (const auto& [name, count] : other.event_counts) event_counts[name] += count;
  max_outage = std::max(max_outage, other.max_outage);
}

void Trace::hash_event(std::string_view content) {
  std::uint64_t& hash = result_.trace_hash;
  hash = mix_bits(hash + loop_.get_time().time_since_epoch().count());
  hash ^= std::hash<std::string_view>()(content);
}

void Trace::print_line(std::string_view text) const {
  fmt::print(stderr, "{:.6f} {}\n", get_elapsed_seconds(), text);
}

}  // namespace ipsecgw::simulator
