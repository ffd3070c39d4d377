#include "control_plane/catalog/address_leases.h"

#include <algorithm>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr unsigned offset_bit_count = 24;

IpAddress get_block(const IpAddress& address) {
  return address.fill_host_bits(address.get_bit_count() - offset_bit_count, false);
}

std::uint32_t get_offset(const IpAddress& address) {
  return read_big_endian<std::uint32_t>(address.get_bytes().last<sizeof(std::uint32_t)>().data()) %
         (1U << offset_bit_count);
}

// The assignable addresses of a pool. They exclude the subnet's own address and IPv4's broadcast
// address, and lie in one block.
struct HostRange {
  explicit HostRange(const IpPrefix& pool)
      : block(get_block(pool.address)),
        first_offset(get_offset(pool.address)),
        size(1U << std::min(block.get_bit_count() - pool.length, offset_bit_count)) {
    if (size <= 2) return;
    ++first_offset;
    size -= block.is_ipv4() ? 2 : 1;
  }

  [[nodiscard]] IpAddress get_address(std::uint64_t index) const {
    Bytes bytes(block.get_bytes().begin(), block.get_bytes().end());
    std::uint8_t* last_word = &bytes[bytes.size() - sizeof(std::uint32_t)];
    const auto offset = static_cast<std::uint32_t>(first_offset + index);
    write_big_endian(last_word, read_big_endian<std::uint32_t>(last_word) + offset);
    return IpAddress::from_bytes(bytes).value();
  }

  [[nodiscard]] bool contains(const IpAddress& address) const {
    return get_address(0) <= address && address <= get_address(size - 1);
  }

  IpAddress block;
  std::uint32_t first_offset;
  std::uint32_t size;
};

std::vector<HostRange> list_host_ranges(const proto::RemoteEndpointRecord& endpoint,
                                        AddressFamily family) {
  std::vector<HostRange> ranges;
  for (const proto::IpPrefix& message : endpoint.address_pools()) {
    const IpPrefix pool = to_ip_prefix(message);
    if (pool.address.get_family() == family) ranges.emplace_back(pool);
  }
  return ranges;
}

}  // namespace

AddressLeases::AddressLeases(const ClusterState& state) : state_(state) {
  subscriptions_ = {
      state.tunnels.add_listener(
          [this](TunnelIndex index, const auto* previous, const auto* current) {
            if (previous != nullptr &&
                (current == nullptr || current->record.uid() != previous->record.uid())) {
              release_addresses(previous->record);
            }
            release_if_wiped(index);
          }),
      state.assignments.add_listener(
          [this](TunnelIndex index, const auto*... /*entries*/) { release_if_wiped(index); })};
}

void AddressLeases::set_holder(const proto::TunnelRecord& tunnel, bool has_ended) {
  if (is_released(tunnel)) return;
  for (const proto::IpPrefix& prefix : tunnel.remote_prefixes()) {
    const IpAddress address = to_ip_address(prefix.address());
    const Key key{tunnel.vni(), address};
    holders_[key] = {
        tunnel.uid(), tunnel.remote_session().user(), {tunnel.tenant(), tunnel.name()}, has_ended};
    if (has_ended) ended_leases_.insert(key);
    leased_offsets_[{tunnel.vni(), get_block(address)}].add(get_offset(address));
  }
}

void AddressLeases::release_addresses(const proto::TunnelRecord& tunnel) {
  if (!tunnel.has_remote_session()) return;
  for (const proto::IpPrefix& prefix : tunnel.remote_prefixes()) {
    const IpAddress address = to_ip_address(prefix.address());
    const auto entry = holders_.find({tunnel.vni(), address});
    if (entry == holders_.end() || entry->second.tunnel_uid != tunnel.uid()) continue;
    ended_leases_.erase(entry->first);
    holders_.erase(entry);
    const auto offsets = leased_offsets_.find({tunnel.vni(), get_block(address)});
    if (offsets->second.subtract(get_offset(address)).empty()) leased_offsets_.erase(offsets);
  }
}

const AddressLeases::Holder* AddressLeases::find_holder(Vni vni, const IpAddress& address) const {
  const auto entry = holders_.find({vni, address});
  return entry == holders_.end() ? nullptr : &entry->second;
}

std::optional<IpAddress> AddressLeases::find_free_address(
    const proto::RemoteEndpointRecord& endpoint, const IpAddress& requested_address,
    std::uint64_t seed) const {
  const std::vector<HostRange> ranges = list_host_ranges(endpoint, requested_address.get_family());
  if (find_holder(endpoint.vni(), requested_address) == nullptr &&
      std::ranges::any_of(ranges,
                          [&](const auto& range) { return range.contains(requested_address); })) {
    return requested_address;
  }
  for (const HostRange& range : ranges) {
    const auto offsets = leased_offsets_.find({endpoint.vni(), range.block});
    for (std::uint32_t index : {static_cast<std::uint32_t>(seed % range.size), 0U}) {
      if (offsets != leased_offsets_.end()) {
        const auto interval = offsets->second.find(range.first_offset + index);
        if (interval != offsets->second.end()) {
          index = boost::icl::last(*interval) + 1 - range.first_offset;
        }
      }
      if (index < range.size) return range.get_address(index);
    }
  }
  return std::nullopt;
}

bool AddressLeases::has_ended_holder(const proto::RemoteEndpointRecord& endpoint,
                                     const IpAddress& requested_address) const {
  return std::ranges::any_of(
      list_host_ranges(endpoint, requested_address.get_family()), [&](const HostRange& range) {
        const auto lease = ended_leases_.lower_bound({endpoint.vni(), range.get_address(0)});
        return lease != ended_leases_.end() && lease->first == endpoint.vni() &&
               range.contains(lease->second);
      });
}

std::vector<const AddressLeases::Holder*> AddressLeases::sample_holders(
    const proto::RemoteEndpointRecord& endpoint, const IpAddress& requested_address,
    std::uint64_t seed, std::size_t max_count) const {
  const std::vector<HostRange> ranges = list_host_ranges(endpoint, requested_address.get_family());
  if (ranges.empty()) return {};
  const HostRange& range = ranges[seed % ranges.size()];
  const Vni vni = endpoint.vni();
  const auto first = holders_.lower_bound({vni, requested_address.fill_host_bits(0, false)});
  const auto end = holders_.upper_bound({vni, requested_address.fill_host_bits(0, true)});
  const auto start =
      holders_.lower_bound({vni, range.get_address(seed / ranges.size() % range.size)});
  std::vector<const Holder*> holders;
  for (auto [lease, last] : {std::pair(start, end), std::pair(first, start)}) {
    for (; lease != last && max_count > 0; ++lease, --max_count) {
      if (!lease->second.has_ended) holders.push_back(&lease->second);
    }
  }
  return holders;
}

bool AddressLeases::is_released(const proto::TunnelRecord& tunnel) const {
  return tunnel.is_deleted() && state_.assignments.find_entry(tunnel.index()) == nullptr;
}

void AddressLeases::release_if_wiped(TunnelIndex index) {
  const proto::TunnelRecord* tunnel = state_.tunnels.find_record(index);
  if (tunnel != nullptr && is_released(*tunnel)) release_addresses(*tunnel);
}

}  // namespace ipsecgw
