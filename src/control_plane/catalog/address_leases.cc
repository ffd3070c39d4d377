#include "control_plane/catalog/address_leases.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// The assignable addresses of a pool. They exclude the subnet's own address and IPv4's broadcast
// address, and differ only in their last 24 bits.
class HostRange {
 public:
  explicit HostRange(const IpPrefix& pool) : base_(pool.address) {
    constexpr unsigned max_host_bit_count = 24;
    size_ = 1U << std::min(base_.get_bit_count() - pool.length, max_host_bit_count);
    if (size_ <= 2) return;
    first_offset_ = 1;
    size_ -= base_.is_ipv4() ? 2 : 1;
  }

  [[nodiscard]] std::uint32_t get_size() const { return size_; }

  [[nodiscard]] IpAddress get_address(std::uint64_t index) const {
    Bytes bytes(base_.get_bytes().begin(), base_.get_bytes().end());
    std::uint8_t* last_word = &bytes[bytes.size() - sizeof(std::uint32_t)];
    const auto offset = static_cast<std::uint32_t>(first_offset_ + index % size_);
    write_big_endian(last_word, read_big_endian<std::uint32_t>(last_word) + offset);
    return IpAddress::from_bytes(bytes).value();
  }

  [[nodiscard]] bool contains(const IpAddress& address) const {
    return get_address(0) <= address && address <= get_address(size_ - 1);
  }

 private:
  IpAddress base_;
  std::uint32_t first_offset_ = 0;
  std::uint32_t size_ = 0;
};

}  // namespace

AddressLeases::AddressLeases(const ClusterState& state) {
  subscription_ = state.tunnels.add_listener(
      [this](TunnelIndex /*index*/, const auto* previous, const auto* current) {
        if (previous != nullptr && previous->record.has_remote_session() &&
            (current == nullptr || current->record.uid() != previous->record.uid())) {
          release_addresses(previous->record);
        }
      });
}

void AddressLeases::set_holder(const proto::TunnelRecord& tunnel, bool has_ended) {
  release_addresses(tunnel);
  for (const proto::IpPrefix& prefix : tunnel.remote_prefixes()) {
    std::vector<Holder>& holders = holders_[{tunnel.vni(), to_ip_address(prefix.address())}];
    holders.insert(has_ended ? holders.begin() : holders.end(),
                   {tunnel.uid(), tunnel.remote_session().user(), tunnel.name(), has_ended});
  }
}

const AddressLeases::Holder* AddressLeases::find_holder(Vni vni, const IpAddress& address) const {
  const auto entry = holders_.find({vni, address});
  return entry == holders_.end() ? nullptr : &entry->second.back();
}

std::optional<IpAddress> AddressLeases::find_free_address(
    const proto::RemoteEndpointRecord& endpoint, const IpAddress& requested_address,
    std::uint64_t seed, absl::FunctionRef<bool(const Holder&)> is_replaced) const {
  const auto is_free = [&](const IpAddress& address) {
    const Holder* holder = find_holder(endpoint.vni(), address);
    return holder == nullptr || is_replaced(*holder);
  };
  std::vector<HostRange> ranges;
  for (const proto::IpPrefix& message : endpoint.address_pools()) {
    const IpPrefix pool = to_ip_prefix(message);
    if (pool.address.get_family() != requested_address.get_family()) continue;
    if (ranges.emplace_back(pool).contains(requested_address) && is_free(requested_address)) {
      return requested_address;
    }
  }
  for (const HostRange& range : ranges) {
    for (std::uint32_t index = 0; index < range.get_size(); ++index) {
      const IpAddress address = range.get_address(seed % range.get_size() + index);
      if (is_free(address)) return address;
    }
  }
  return std::nullopt;
}

void AddressLeases::release_addresses(const proto::TunnelRecord& tunnel) {
  for (const proto::IpPrefix& prefix : tunnel.remote_prefixes()) {
    const auto entry = holders_.find({tunnel.vni(), to_ip_address(prefix.address())});
    if (entry == holders_.end()) continue;
    std::erase_if(entry->second,
                  [&](const Holder& holder) { return holder.tunnel_uid == tunnel.uid(); });
    if (entry->second.empty()) holders_.erase(entry);
  }
}

}  // namespace ipsecgw
