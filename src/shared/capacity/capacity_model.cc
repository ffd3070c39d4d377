#include "shared/capacity/capacity_model.h"

#include <algorithm>

#include "proto/membership.pb.h"

namespace ipsecgw {

std::size_t get_cipher_tier(proto::EspCipher cipher) {
  if (cipher <= proto::ESP_CIPHER_AES_256_GCM) return 0;
  if (cipher == proto::ESP_CIPHER_CHACHA20_POLY1305) return 1;
  return cipher <= proto::ESP_CIPHER_AES_CBC_SHA256 ? 2 : max_cipher_tier;
}

TrafficRate to_traffic_rate(const proto::Rate& rate) {
  return {static_cast<double>(rate.bits_per_second()),
          static_cast<double>(rate.packets_per_second())};
}

proto::Rate to_proto(const TrafficRate& rate) {
  proto::Rate result;
  result.set_bits_per_second(static_cast<std::uint64_t>(rate.bits_per_second));
  result.set_packets_per_second(static_cast<std::uint64_t>(rate.packets_per_second));
  return result;
}

CapacityModel::CapacityModel(const proto::CostModel& cost_model) {
  const double scale = to_seconds(1ns) / (cost_model.cpu_share() * committable_share);
  for (const proto::CipherCost& cost : cost_model.costs()) {
    costs_.resize(std::max<std::size_t>(costs_.size(), cost.cipher() + 1));
    costs_[cost.cipher()] = {cost.nanoseconds_per_packet() * scale,
                             cost.nanoseconds_per_byte() * scale};
  }
  compute_surcharges();
  if (cost_model.link_bits_per_second() > 0) {
    const double byte_cost = 8 / (cost_model.link_bits_per_second() * committable_share);
    link_cost_ = {byte_cost * max_link_overhead_size, byte_cost};
  }
}

CapacityModel CapacityModel::divide_link(std::size_t thread_count) const {
  CapacityModel model = *this;
  model.link_cost_.per_packet *= static_cast<double>(thread_count);
  model.link_cost_.per_byte *= static_cast<double>(thread_count);
  return model;
}

CapacityModel CapacityModel::get_link() const {
  CapacityModel model;
  model.link_cost_ = link_cost_;
  return model;
}

// Cipher numbers ascend with their tiers.
void CapacityModel::compute_surcharges() {
  PacketCost charged = get_packet_cost(proto::ESP_CIPHER_AES_256_GCM);
  for (std::size_t number = proto::ESP_CIPHER_AES_256_GCM + 1; number < costs_.size(); ++number) {
    PacketCost& surcharge =
        surcharges_.at(get_cipher_tier(static_cast<proto::EspCipher>(number)) - 1);
    for (const auto part : {&PacketCost::per_packet, &PacketCost::per_byte}) {
      const double increase = std::max(costs_[number].*part - charged.*part, 0.0);
      surcharge.*part += increase;
      charged.*part += increase;
    }
  }
}

CapacityModel CapacityModel::from_node(const proto::NodeDescriptor& node) {
  if (node.has_cost_model()) return CapacityModel(node.cost_model());
  const TrafficRate total = to_traffic_rate(node.capacity());
  const int worker_count = std::max(node.workers_size(), 1);
  CapacityModel model;
  model.limit_ = {total.bits_per_second / worker_count, total.packets_per_second / worker_count};
  return model;
}

CapacityModel CapacityModel::from_frontend(const proto::FrontendRecord& frontend) {
  if (frontend.has_cost_model()) return CapacityModel(frontend.cost_model());
  CapacityModel model;
  if (frontend.has_capacity()) model.limit_ = to_traffic_rate(frontend.capacity());
  return model;
}

double CapacityModel::get_utilization(std::uint64_t bits_per_second,
                                      std::uint64_t packets_per_second) const {
  const TrafficRate rate{static_cast<double>(bits_per_second),
                         static_cast<double>(packets_per_second)};
  return std::max(get_thread_utilization(rate), get_link_utilization(rate));
}

double CapacityModel::get_thread_utilization(const TrafficRate& rate) const {
  double utilization = get_limit_utilization(rate);
  for (std::size_t number = 0; number < costs_.size(); ++number) {
    if (get_cipher_tier(static_cast<proto::EspCipher>(number)) != 0) break;
    utilization = std::max(utilization, 2 * costs_[number].get_utilization(rate));
  }
  return utilization;
}

double CapacityModel::get_measured_utilization(const TrafficRate& inbound,
                                               const TrafficRate& outbound,
                                               proto::EspCipher cipher) const {
  const PacketCost cost = get_packet_cost(cipher);
  return std::max({cost.get_utilization(inbound) + cost.get_utilization(outbound),
                   get_measured_link_utilization(inbound, outbound), get_limit_utilization(inbound),
                   get_limit_utilization(outbound)});
}

PacketCost CapacityModel::get_packet_cost(proto::EspCipher cipher) const {
  return static_cast<std::size_t>(cipher) < costs_.size() ? costs_[cipher] : PacketCost{};
}

TrafficRate CapacityModel::get_max_rate() const {
  return {1 / get_utilization(1, 0), 1 / get_utilization(0, 1)};
}

double CapacityModel::get_limit_utilization(const TrafficRate& rate) const {
  const auto get_fraction = [](double value, double limit) {
    return value == 0 ? 0 : value / limit;
  };
  return std::max(get_fraction(rate.bits_per_second, limit_.bits_per_second),
                  get_fraction(rate.packets_per_second, limit_.packets_per_second));
}

}  // namespace ipsecgw
