#include "data_plane/frontend/direct/kernel_steering.h"

#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <net/if.h>

#include <cstring>

#include "data_plane/frontend/direct/steering_interfaces.h"
#include "data_plane/packet_io/routing/network_interface.h"
#include "shared/common/log.h"
#include "shared/common/random.h"

extern "C" const std::uint8_t steering_program_object[];
extern "C" const std::uint32_t steering_program_object_size;

namespace ipsecgw {
namespace {

// A worker's budget is what it gets from one front end before packets are compared with their
// commitments. A larger pool has more front ends, each with a smaller part of a worker's traffic.
constexpr double pool_budget_packet_rate = 4'000'000;
constexpr double max_budget_packet_rate = 400'000;
constexpr double budget_bits_per_packet = 8000;
constexpr int max_retry_count = 1024;

constexpr PacketBudget make_packet_budget(std::int64_t packets_per_second,
                                          std::int64_t burst_count) {
  return {std::nano::den / packets_per_second, burst_count};
}

// The reserve holds a handshake with fragments and EAP. IkeQueue admits at most that of the side.
constexpr AgentBudgets default_agent_budgets{.reserved = make_packet_budget(20, 40),
                                             .source = make_packet_budget(20'000, 4096),
                                             .side = make_packet_budget(80'000, 8192),
                                             .relayed = make_packet_budget(100'000, 4096)};

template <typename Value>
Bytes copy_object_bytes(const Value& value) {
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(&value);
  return {bytes, bytes + sizeof(value)};
}

SteeringProgramConfig make_program_config(const Endpoint& link_endpoint) {
  SteeringProgramConfig result{.link_port = htons(link_endpoint.port),
                               .is_link_ipv4 = link_endpoint.address.is_ipv4(),
                               .agent_budgets = default_agent_budgets};
  result.agent_budgets.hash_seed = SecureRandom().generate_integer<std::uint64_t>();
  const ByteSpan address = link_endpoint.address.get_bytes();
  std::memcpy(result.link_address, address.data(), address.size());
  return result;
}

}  // namespace

Expected<std::unique_ptr<KernelSteering>> KernelSteering::attach(
    const FrontendConfig& config, LinkMemberId frontend, const Endpoint& link_endpoint,
    std::function<void()> notify_updates) {
  ASSIGN_OR_RETURN(BpfObject object,
                   BpfObject::open({steering_program_object, steering_program_object_size},
                                   "the steering program"));
  object.set_entry_count("cpu_states", libbpf_num_possible_cpus());
  bpf_program__set_autoload(
      bpf_object__find_program_by_name(object.get_handle(), "ipsecgw_steer_xdp"),
      config.uses_xdp_steering);
  RETURN_IF_ERROR(object.load_programs());
  ASSIGN_OR_RETURN(MemoryMapping program_config, object.map_array(".data.config"));
  ASSIGN_OR_RETURN(MemoryMapping targets, object.map_array("targets"));
  ASSIGN_OR_RETURN(MemoryMapping workers, object.map_array("workers"));
  ASSIGN_OR_RETURN(MemoryMapping cpu_states, object.map_array("cpu_states"));
  ASSIGN_OR_RETURN(NextHopTable next_hops, NextHopTable::open(std::move(notify_updates)));
  std::unique_ptr<KernelSteering> steering(new KernelSteering(
      std::move(object),
      {std::move(program_config), std::move(targets), std::move(workers), std::move(cpu_states)},
      WorkerPaths(std::move(next_hops), frontend, link_endpoint.address, config.mtu)));
  steering->get_config() = make_program_config(link_endpoint);
  RETURN_IF_ERROR(steering->attach_programs(config));
  return steering;
}

KernelSteering::KernelSteering(BpfObject object, Arrays arrays, WorkerPaths paths)
    : object_(std::move(object)),
      arrays_(std::move(arrays)),
      paths_(std::move(paths)),
      fence_(arrays_.cpu_states.get_values<SteeringCpuState>()) {}

Expected<void> KernelSteering::attach_programs(const FrontendConfig& config) {
  ASSIGN_OR_RETURN(const std::set<std::string> names,
                   write_steering_sides(config.edge, get_config().sides));
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(FileDescriptor attachment,
                     object_.attach_tc_ingress("ipsecgw_steer", name, ProgramPosition::first));
    attachments_.push_back(std::move(attachment));
    if (!config.uses_xdp_steering || name == loopback_interface_name) continue;
    if (const Expected<void> status = check_vlan_tags_visible(name); !status) {
      return make_field_error(status.error().code, "xdp_steering", "{}", status.error().message);
    }
    constexpr std::uint32_t native_mode_flag = 4;  // XDP_FLAGS_DRV_MODE.
    bpf_link_create_opts options{};
    reset_bpf_options(options);
    options.flags = native_mode_flag;
    attachments_.emplace_back(bpf_link_create(object_.get_program_descriptor("ipsecgw_steer_xdp"),
                                              static_cast<int>(if_nametoindex(name.c_str())),
                                              BPF_XDP, &options));
    if (!attachments_.back().is_open()) {
      return make_system_error(fmt::format("attach the program of xdp_steering to '{}'", name));
    }
  }
  return {};
}

void KernelSteering::set_lease(TimePoint expiry_time) {
  retry_missing_values();
  retry_missing_entries();
  lease_expiry_time_ = missing_entries_.empty() ? expiry_time : TimePoint();
  std::atomic_ref(get_config().lease_expiry_time).store(to_steering_time(lease_expiry_time_));
}

PerEdgeSide<bool> KernelSteering::collect_counts(PacketCounters& counters) {
  const auto collect_count = [this](auto get_count) {
    std::uint64_t total = 0;
    for (SteeringCpuState& cpu : arrays_.cpu_states.get_values<SteeringCpuState>()) {
      total += std::atomic_ref(get_count(cpu)).load(std::memory_order_relaxed);
    }
    return total - std::exchange(get_count(collected_counts_), total);
  };
  PerEdgeSide<bool> has_traffic{};
  for (int verdict = 0; verdict < verdict_count; ++verdict) {
    for (std::size_t side = 0; side < edge_side_count; ++side) {
      const std::uint64_t count = collect_count([&](SteeringCpuState & cpu) -> auto& {
        return cpu.packet_counts[verdict][side];
      });
      has_traffic[side] |= count != 0;
      const bool is_peer_side = side == peer_side_index;
      (is_peer_side ? counters.received_from_peers : counters.received_from_tenants)
          .increment(count);
      if (verdict == verdict_accepted) {
        (is_peer_side ? counters.steered_from_peers : counters.steered_from_tenants)
            .increment(count);
      } else {
        counters.drops.count_drop(to_drop_reason(static_cast<SteeringVerdict>(verdict)), count);
        drop_count_ += count;
      }
    }
  }
  counters.received_bytes.increment(
      collect_count([](SteeringCpuState & cpu) -> auto& { return cpu.steered_byte_count; }));
  return has_traffic;
}

template <typename Key, typename Value>
void KernelSteering::set_entry(int map_descriptor, const Key& key, const Value* value) {
  const bool was_complete = missing_entries_.empty();
  if (!was_complete) missing_entries_.erase({map_descriptor, copy_object_bytes(key)});
  if (value == nullptr) {
    bpf_map_delete_elem(map_descriptor, &key);
  } else if (bpf_map_update_elem(map_descriptor, &key, value, BPF_ANY) != 0) {
    if (was_complete) {
      const Error error = make_system_error("update a steering map").value();
      log_error("relaying all packets: {error}", error.to_string());
      lease_expiry_time_ = {};
      std::atomic_ref(get_config().lease_expiry_time).store(0);
    }
    missing_entries_[{map_descriptor, copy_object_bytes(key)}] = copy_object_bytes(*value);
  }
}

void KernelSteering::retry_missing_entries() {
  for (int count = 0; count < max_retry_count && !missing_entries_.empty(); ++count) {
    const auto& [location, value] = *missing_entries_.begin();
    if (bpf_map_update_elem(location.first, location.second.data(), value.data(), BPF_ANY) != 0) {
      return;
    }
    missing_entries_.erase(missing_entries_.begin());
  }
}

void KernelSteering::set_network_entry(Vni vni, const NetworkEntry* entry) {
  set_entry(networks_, vni, entry);
  if (entry == nullptr) drop_reader_.erase_account(network_account_offset + vni);
}

void KernelSteering::set_network_value(const NetworkKey& key, const NetworkValue* value) {
  write_network_value(key, value);
}

bool KernelSteering::write_network_value(const NetworkKey& key, const NetworkValue* value) {
  if (value == nullptr) bpf_map_delete_elem(network_values_, &key);
  const bool is_written =
      value == nullptr || bpf_map_update_elem(network_values_, &key, value, BPF_ANY) == 0;
  const auto network = missing_values_.find(key.vni);
  const auto key_bytes = std::bit_cast<NetworkKeyBytes>(key);
  if (!is_written) {
    if (network == missing_values_.end()) {
      const Error error = make_system_error("update a steering map").value();
      log_warning("relaying the packets from VNI {vni}: {error}", key.vni, error.to_string());
      set_entry(relayed_networks_, key.vni, &key.vni);
    }
    missing_values_[key.vni][key_bytes] = *value;
  } else if (network == missing_values_.end()) {
    return true;
  } else if (network->second.erase(key_bytes); network->second.empty()) {
    missing_values_.erase(network);
    set_entry<Vni, Vni>(relayed_networks_, key.vni, nullptr);
  }
  std::atomic_ref(get_config().has_relayed_networks).store(missing_values_.empty() ? 0 : 1);
  return is_written;
}

void KernelSteering::retry_missing_values() {
  for (int count = 0; count < max_retry_count && !missing_values_.empty(); ++count) {
    const auto [key_bytes, value] = *missing_values_.begin()->second.begin();
    if (!write_network_value(std::bit_cast<NetworkKey>(key_bytes), &value)) return;
  }
}

void KernelSteering::set_commitment(TunnelIndex tunnel_index, const TunnelCommitment* commitment) {
  if (commitment == nullptr) {
    set_entry<TunnelIndex, CommitmentEntry>(commitments_, tunnel_index, nullptr);
    drop_reader_.erase_account(tunnel_index);
    return;
  }
  const CommitmentEntry entry{
      .peer_address = to_steering_address(commitment->peer_address.value_or(IpAddress())),
      .own_intervals = {get_committed_interval(commitment->inbound_rate),
                        get_committed_interval(commitment->outbound_rate)},
      .shared_interval = get_committed_interval(commitment->shared_rate),
      .vni = commitment->vni,
      .network_uid = commitment->network_uid};
  set_entry(commitments_, tunnel_index, &entry);
}

void KernelSteering::set_limits(TunnelIndex tunnel_index, const TunnelLimits* limits) {
  set_entry(limits_, tunnel_index, limits);
  if (limits == nullptr) return;
  const std::atomic_ref expiry_time(
      arrays_.workers.get_values<WorkerEntry>()[limits->worker_slot].limit_expiry_time);
  for (const ClassLimit& limit : limits->classes) {
    if (limit.expiry_time > expiry_time) expiry_time = limit.expiry_time;
  }
}

void KernelSteering::add_worker(LinkMemberId worker, std::uint32_t slot, const Endpoint& endpoint) {
  paths_.add_worker(worker, arrays_.workers.get_values<WorkerEntry>()[slot], endpoint);
  const double packet_rate =
      std::min(pool_budget_packet_rate / static_cast<double>(paths_.get_worker_count()),
               max_budget_packet_rate);
  get_config().worker_cost = make_meter_cost(packet_rate, packet_rate * budget_bits_per_packet);
}

void KernelSteering::set_target(TunnelIndex tunnel_index, std::uint32_t target) {
  std::atomic_ref(arrays_.targets.get_values<std::uint32_t>()[tunnel_index]).store(target);
}

}  // namespace ipsecgw
