// Converts traffic into a utilization: a fraction of what one packet thread may commit.
#pragma once

#include <array>
#include <limits>
#include <vector>

#include "proto/capacity.pb.h"
#include "shared/capacity/traffic_rate.h"

namespace ipsecgw {
namespace proto {
class FrontendRecord;
class NodeDescriptor;
}  // namespace proto

// The part of a thread's measured capacity that is a utilization of 1. The rest pays for failed
// decryptions and for shedding.
inline constexpr double committable_share = 0.82;

// In seconds of a thread at a utilization of 1.
struct PacketCost {
  double per_packet = 0;
  double per_byte = 0;

  [[nodiscard]] double get_cost(std::size_t size) const {
    return per_packet + per_byte * static_cast<double>(size);
  }
  [[nodiscard]] double get_utilization(const TrafficRate& rate) const {
    return per_packet * rate.packets_per_second + per_byte * rate.bits_per_second / 8;
  }
};

// Ciphers fall into tiers, each of which is charged as the costliest cipher up to it: AES-GCM (0),
// ChaCha20-Poly1305, AES-CBC with SHA-1 or SHA-256, and AES-CBC with SHA-384 or SHA-512.
inline constexpr std::size_t max_cipher_tier = 3;
[[nodiscard]] std::size_t get_cipher_tier(proto::EspCipher cipher);

[[nodiscard]] TrafficRate to_traffic_rate(const proto::Rate& rate);
// Rounds down.
[[nodiscard]] proto::Rate to_proto(const TrafficRate& rate);

// The bytes that accompany an inner packet on a link: Ethernet with its preamble and gap (38), IPv6
// and UDP (48), ESP with AES-CBC and SHA-512 (73), and a link's segment and record headers (43).
inline constexpr double max_link_overhead_size = 202;

// A thread and its link are separate budgets, and a utilization is that of the fuller one.
//
// A value type. The sum of several tunnels' utilizations is never below that of their total.
class CapacityModel {
 public:
  // Unlimited: every utilization is zero.
  CapacityModel() = default;
  explicit CapacityModel(const proto::CostModel& cost_model);

  // Returns the capacity of one of the node's workers while the others are idle.
  [[nodiscard]] static CapacityModel from_node(const proto::NodeDescriptor& node);
  [[nodiscard]] static CapacityModel from_frontend(const proto::FrontendRecord& frontend);

  // Returns the capacity of each of thread_count threads that use the link equally.
  [[nodiscard]] CapacityModel divide_link(std::size_t thread_count) const;
  // Returns the capacity of the link alone.
  [[nodiscard]] CapacityModel get_link() const;
  [[nodiscard]] bool has_link_limit() const { return link_cost_.per_byte > 0; }

  // Returns the utilization of a commitment: this rate in both directions, with the costliest
  // cipher of tier 0, since the peer selects the cipher after admission.
  [[nodiscard]] double get_utilization(std::uint64_t bits_per_second,
                                       std::uint64_t packets_per_second) const;
  // Each returns one of the two budgets' part in that.
  [[nodiscard]] double get_thread_utilization(const TrafficRate& rate) const;
  [[nodiscard]] double get_link_utilization(const TrafficRate& rate) const {
    return link_cost_.get_utilization(rate);
  }
  // Returns what a commitment costs the thread in tier, which is at least 1, beyond its cost in
  // tier - 1.
  [[nodiscard]] double get_surcharge(std::size_t tier, const TrafficRate& rate) const {
    return 2 * surcharges_.at(tier - 1).get_utilization(rate);
  }
  [[nodiscard]] double get_measured_utilization(const TrafficRate& inbound,
                                                const TrafficRate& outbound,
                                                proto::EspCipher cipher) const;

  [[nodiscard]] double get_measured_link_utilization(const TrafficRate& inbound,
                                                     const TrafficRate& outbound) const {
    return (get_link_utilization(inbound) + get_link_utilization(outbound)) / 2;
  }

  // Zero for a cipher that was not calibrated.
  [[nodiscard]] PacketCost get_packet_cost(proto::EspCipher cipher) const;
  // Returns the largest commitment in each dimension if the other were zero.
  [[nodiscard]] TrafficRate get_max_rate() const;

 private:
  static constexpr double unlimited = std::numeric_limits<double>::infinity();

  void compute_surcharges();
  [[nodiscard]] double get_limit_utilization(const TrafficRate& rate) const;

  std::vector<PacketCost> costs_;  // By cipher number.
  std::array<PacketCost, max_cipher_tier> surcharges_;
  PacketCost link_cost_;
  TrafficRate limit_{unlimited, unlimited};
};

}  // namespace ipsecgw
