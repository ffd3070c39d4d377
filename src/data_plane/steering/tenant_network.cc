#include "data_plane/steering/tenant_network.h"

namespace ipsecgw {
namespace {

constexpr NetworkValue empty_value{};
// Any tunnel's route to the same prefix precedes it, as the lease of a pool with one address does.
constexpr RoutePreference pool_preference{
    .is_withdrawn = true, .is_learned = true, .is_stale = true, .priority = UINT32_MAX};
static_assert(max_equal_route_count == route_slot_count);

unsigned get_length_offset(const IpAddress& address) {
  return address.is_ipv4() ? unsigned{mapped_ipv4_prefix_length} : 0;
}

NetworkKey make_prefix_key(NetworkKeyKind kind, Vni vni, const IpAddress& address,
                           unsigned prefix_length) {
  const auto length = static_cast<std::uint16_t>(prefix_length + get_length_offset(address));
  return {truncate_address(to_steering_address(address), length), vni, length, address.is_ipv4(),
          static_cast<std::uint8_t>(kind)};
}

IpAddress get_slot_address(NetworkKey bucket, std::uint64_t slot) {
  (bucket.prefix_length < 64 ? bucket.address.high_bits : bucket.address.low_bits) |=
      slot << (64U - route_stride - bucket.prefix_length % 64U);
  return to_ip_address(bucket.address, bucket.is_ipv4 != 0);
}

// Without those that NetworkEntry::first_vtep covers.
std::span<const Endpoint> get_further_vteps(const NetworkConfiguration& configuration) {
  const std::span<const Endpoint> vteps = configuration.get_vteps();
  return vteps.empty() ? vteps : vteps.subspan(1);
}

}  // namespace

void TenantNetwork::set_configuration(NetworkConfiguration configuration) {
  const NetworkConfiguration previous = std::exchange(configuration_, std::move(configuration));
  entry_.uid = configuration_.get_uid();
  if (is_configured())
    entry_.first_vtep = to_steering_address(configuration_.get_vteps()[0].address);
  mirror_vteps(configuration_, previous, &empty_value);
  mirror_entry();
  mirror_vteps(previous, configuration_, nullptr);
  if (const NetworkService* service = previous.get_service()) {
    remove_route({service->address, 32}, service_route);
  }
  if (const NetworkService* service = configuration_.get_service()) {
    add_route({service->address, 32}, service_route);
  }
  for (const IpPrefix& pool : previous.get_address_pools()) {
    remove_route(pool, discard_route, pool_preference.is_learned);
  }
  for (const IpPrefix& pool : configuration_.get_address_pools()) {
    add_route(pool, discard_route, pool_preference);
  }
  commit_routes();
}

void TenantNetwork::add_route(const IpPrefix& remote_prefix, TunnelIndex tunnel_index,
                              RoutePreference preference) {
  prefixes_[remote_prefix].candidates.push_back({tunnel_index, preference});
  changed_prefixes_.push_back(remote_prefix);
}

void TenantNetwork::remove_route(const IpPrefix& remote_prefix, TunnelIndex tunnel_index,
                                 bool is_learned) {
  auto& candidates = prefixes_.at(remote_prefix).candidates;
  candidates.erase(std::ranges::find_if(candidates, [&](const Candidate& candidate) {
    return candidate.tunnel_index == tunnel_index && candidate.preference.is_learned == is_learned;
  }));
  changed_prefixes_.push_back(remote_prefix);
}

void TenantNetwork::commit_routes() {
  std::vector<IpPrefix> changes = std::exchange(changed_prefixes_, {});
  std::erase_if(changes, [this](const IpPrefix& remote_prefix) {
    const auto entry = prefixes_.find(remote_prefix);
    if (entry == prefixes_.end()) return true;
    const bool has_changed = select_route(remote_prefix, entry->second);
    if (entry->second.candidates.empty()) prefixes_.erase(entry);
    return !has_changed;
  });
  if (changes.empty()) return;
  if (!bucket_counts_.empty()) {
    for (const IpPrefix& remote_prefix : changes) update_bucket(remote_prefix);
  } else if (prefixes_.size() > inline_route_count) {
    for (const auto& [remote_prefix, prefix] : prefixes_) update_bucket(remote_prefix);
  }
  update_inline_routes();
  mirror_entry();
}

// A prefix that contains address, and precedes one that does not, contains that one too.
int TenantNetwork::get_match_length(const IpAddress& address) const {
  IpPrefix bound{address, static_cast<std::uint8_t>(address.get_bit_count())};
  while (true) {
    const auto successor = prefixes_.upper_bound(bound);
    if (successor == prefixes_.begin()) return -1;
    const auto& [prefix, entry] = *std::prev(successor);
    if (prefix.contains(address)) return entry.route == discard_route ? -1 : prefix.length;
    if (prefix.address.get_family() != address.get_family()) return -1;
    while (!bound.contains(prefix.address)) {
      bound.address = address.fill_host_bits(--bound.length, false);
    }
  }
}

const NetworkValue* TenantNetwork::find_value(const NetworkKey& key) const {
  if (key.kind == network_key_vtep) {
    const bool is_ipv4 = is_same_address(truncate_address(key.address, mapped_ipv4_prefix_length),
                                         map_ipv4_address(0));
    return configuration_.find_vtep(to_ip_address(key.address, is_ipv4)) ? &empty_value : nullptr;
  }
  const auto entry = values_.find(std::bit_cast<KeyWords>(key));
  return entry != values_.end() ? &entry->second : nullptr;
}

// If every route is withdrawn, one stays in use, because its peer may be slow rather than dead.
bool TenantNetwork::select_route(const IpPrefix& remote_prefix, Prefix& prefix) {
  absl::InlinedVector<TunnelIndex, route_slot_count> tunnels;
  const auto best = std::ranges::min_element(prefix.candidates, {}, &Candidate::preference);
  for (const Candidate& candidate : prefix.candidates) {
    if (candidate.preference != best->preference) continue;
    if (candidate.preference.priority == 0) tunnels.clear();
    tunnels.push_back(candidate.tunnel_index);
  }
  // Front ends learn routes in different orders, and must agree on those that fit the group.
  std::ranges::sort(tunnels);
  const std::size_t tunnel_count = std::min<std::size_t>(tunnels.size(), route_slot_count);
  NetworkValue group{};
  std::copy_n(tunnels.begin(), tunnel_count, group.slots);
  std::uint32_t route = group.slots[0];
  // A group lasts as long as its prefix, so that a reader who has the route also finds the group.
  if (tunnel_count > 1 || (prefix.route & route_group_flag) != 0) {
    const NetworkKey key =
        make_prefix_key(network_key_group, vni_, remote_prefix.address, remote_prefix.length);
    set_value(key, tunnel_count != 0 ? &group : nullptr);
    if (tunnel_count != 0) route = route_group_flag + std::uint32_t{key.prefix_length};
  }
  return std::exchange(prefix.route, route) != route;
}

void TenantNetwork::update_inline_routes() {
  std::ranges::fill(entry_.inline_routes, InlineRoute{});
  if (!bucket_counts_.empty()) return;
  // Of two nested prefixes, the longer one is the greater.
  std::transform(prefixes_.rbegin(), prefixes_.rend(), entry_.inline_routes, [](const auto& entry) {
    const NetworkKey key = make_prefix_key({}, {}, entry.first.address, entry.first.length);
    return InlineRoute{key.address, entry.second.route, key.prefix_length, key.is_ipv4};
  });
}

void TenantNetwork::update_bucket(const IpPrefix& remote_prefix) {
  const auto& [address, length] = remote_prefix;
  const int bucket_length = std::max(length - 1, 0) / route_stride * route_stride;
  const int min_length = bucket_length == 0 ? 0 : bucket_length + 1;
  const int max_length = bucket_length + route_stride;
  const NetworkKey key = make_prefix_key(network_key_bucket, vni_, address, bucket_length);
  const auto find_route = [&](const IpAddress& slot_address) -> std::uint32_t {
    for (int bit_count = max_length; bit_count >= min_length; --bit_count) {
      const auto entry = prefixes_.find(
          {slot_address.fill_host_bits(bit_count, false), static_cast<std::uint8_t>(bit_count)});
      if (entry != prefixes_.end()) return entry->second.route;
    }
    return 0;
  };

  const NetworkValue* previous = find_value(key);
  NetworkValue bucket = previous != nullptr ? *previous : empty_value;
  const unsigned level = key.prefix_length / route_stride;
  const unsigned first_slot = get_route_slot(to_steering_address(address), level);
  for (unsigned slot = first_slot; slot < first_slot + (1U << (max_length - length)); ++slot) {
    bucket.slots[slot] = find_route(get_slot_address(key, slot));
  }

  const bool is_used = !std::ranges::equal(bucket.slots, empty_value.slots);
  std::size_t& bucket_count = bucket_counts_[{address.is_ipv4(), level}];
  bucket_count = bucket_count + (is_used ? 1 : 0) - (previous != nullptr ? 1 : 0);
  entry_.level_masks[key.is_ipv4] |= 1U << level;
  if (bucket_count == 0) {
    entry_.level_masks[key.is_ipv4] ^= 1U << level;
    bucket_counts_.erase({address.is_ipv4(), level});
  }
  set_value(key, is_used ? &bucket : nullptr);
}

void TenantNetwork::set_value(const NetworkKey& key, const NetworkValue* value) {
  if (value != nullptr) {
    values_[std::bit_cast<KeyWords>(key)] = *value;
  } else {
    values_.erase(std::bit_cast<KeyWords>(key));
  }
  if (mirror_ != nullptr) mirror_->set_network_value(key, value);
}

void TenantNetwork::mirror_entry() const {
  if (mirror_ != nullptr) mirror_->set_network_entry(vni_, is_configured() ? &entry_ : nullptr);
}

void TenantNetwork::mirror_vteps(const NetworkConfiguration& included,
                                 const NetworkConfiguration& excluded,
                                 const NetworkValue* value) const {
  if (mirror_ == nullptr) return;
  for (const Endpoint& vtep : get_further_vteps(included)) {
    if (!std::ranges::binary_search(get_further_vteps(excluded), vtep.address, {},
                                    &Endpoint::address)) {
      mirror_->set_network_value({.address = to_steering_address(vtep.address),
                                  .vni = vni_,
                                  .prefix_length = 128,
                                  .kind = network_key_vtep},
                                 value);
    }
  }
}

}  // namespace ipsecgw
